# A tie in merit was broken by rounding

**How it showed.** The merits 1/6 and 1/10 + 1/15 are equal, and the larger id won.

**Cause.** Each 1 / rank is rounded before the exact sum.

**Fix.** Equal merits differ by at most 4.5e-16 of their value, so merits within 1e-15 of the highest count as equal. Unequal ones
that close now tie.

**Test.** The worked case of `descendants`, in `LibraryByReferenceTest`.
