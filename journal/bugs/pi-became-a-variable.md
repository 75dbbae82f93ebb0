# A comparison with `pi` held for every row

**Who found it.** An independent review of 7143d708.

**How it showed.** `abs(a) = pi` held for every row, and `2 * pi` in that rule varied with it.

**Cause.** `pi` stayed a variable whenever the rule was grounded that way, so that Soufflé's programs keep their meaning. Any equation grounds it.

**Fix.** An equation tests the constant. The name is a variable only if a positive atom binds it, numerals define it, or the constant would not have the right type.
Two forms could mean either, and are refused: `pi = abs(a)` in a rule that uses `pi` again, and `angle(i, pi)` in a rule that does not.

Reserving the name was simpler, but would have broken rules over `pair(pi, pj)`. So `f(2 * pi) :- angle(_, pi)` still binds a variable.

A tester of the first fix found that it silently emptied `?- ..., pi = abs(z - w).`, and the count of `abs(z - w) = pi, pi < 2`. A question's column now counts as a use, and `x = pi` is refused if `pi` also stands alone in the head or an inequality.

**Cost.** A rule that defined a float variable by `x * y = pi`, and only calculates with it or shows it, now tests the constant.

**Test.** The last two tests of `ConditionalsTest`.
