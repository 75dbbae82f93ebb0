# A rule with two equations such as `x = x + 1` could not be planned

**How it showed.** One random program in 15,000 made the planner throw, so its query would have failed under some plans.

**Cause.** Once an equation is evaluated, the plan skips those that restate it. `a = a + 1` and `b = b + 1` both come to
0 = 1, so one was skipped before any atom had bound its variable. A join that was cut there had that variable in its head.

**Fix.** An equation restates another only if it has no further variables. It costs nothing.

**Test.** `PlansAgreeTest.whenTwoEquationsHaveVariablesThatCancel`.
