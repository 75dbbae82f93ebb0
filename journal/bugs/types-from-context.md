# A `number` took the type of its context

**How it showed.** With `.param n: number = 7`, `sqrt($n / 2)` was the root of 3.5. `y = 7, z = sqrt(y), w = y / 2` gave 3.5
too.

**Cause.** The parameter became a plain numeral. A real function made floats of all that its argument touched, variables
included.

**Fix.** A real function prefers floats only for an argument of numerals. A first fix also made `mass > $n` a type error,
though the language lets a parameter stand wherever a constant may. So the parameter still takes a type that its context
needs, as its numeral would.

**Test.** `typed` and `adapted` in `CornersTest`.
