# A `number` took the type of its context

**How it showed.** With `.param n: number = 7`, `sqrt($n / 2)` was the root of 3.5. `y = 7, z = sqrt(y), w = y / 2` gave 3.5
too.

**Cause.** The parameter became a plain numeral. A real function made floats of all that its argument touched, variables
included.

**Fix.** A `number` parameter is a `number`, and a real function prefers floats only for an argument of constants. A program
that used such a parameter as a float now gets a type error, and must declare it `float`.

**Test.** `typed` in `CornersTest`.
