# `why` refused nested witnesses and infinities

**Who found it.** The manual listed both as limits, and an independent review of 7143d708 counted them as refusals of valid work.

**How it showed.** `why` refused any fact that depends on a witness inside a `count`, `sum` or similar, and no row with an infinity could be written.

**Cause.** `why` writes checked rules back as text. A witness had become a repeat of its aggregate's body, whose other variables would then multiply the matches. The language has no constant for an infinity.

**Fix.** A nested aggregate is written with its witnesses inside, as the user wrote it. Our first fix did so only in the generated program, and the checker then found the condition that was shown to be false. `SourcePrinter` now does it too.
A fact that stands by itself, for `why` or `--fact`, may have `inf` and `-inf`.

**What is left.** The number of matches that were not cited counts each way to reach a witness.

**Test.** `aWitnessInsideACountDoesNotMultiplyItsMatches` and `aRowWithAnInfinityCanBeAskedAbout` in `DerivationsTest`.
