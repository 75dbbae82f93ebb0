# `per` without a limit overrode `order by`

**Who found it.** An independent review of 7143d708.

**How it showed.** `order by s desc, m desc per s` listed `s` ascending, but descending once any limit was added.

**Cause.** With no limit, `Orderings` put the columns of `per` first, ascending, to keep the groups together.

**Fix.** `per` orders a question only if it has neither `order by` nor a limit. So `order by m desc per s` no longer sorts by `s` first, which the manual never promised. One expectation of `OrderTest` changed with that.

**Test.** `OrderTest.aLimitThatRemovesNoRowChangesNoOrder`.
