# `why` refused nested witnesses and infinities

**Who found it.** The manual listed both as limits, and an independent review of 7143d708 counted them as refusals of valid work.

**How it showed.** `why` refused any fact that depends on a witness inside a `count`, `sum` or similar, and no row with an infinity could be written.

**Cause.** `why` writes checked rules back as text. A witness had become a repeat of its aggregate's body, whose other variables would then multiply the matches. The language has no constant for an infinity.

**Fix.** A nested aggregate is written with its witnesses inside, as the user wrote it. Our first fix did so only in the generated program, and the checker then found the condition that was shown to be false. `SourcePrinter` now does it too.
A fact that stands by itself, for `why` or `--fact`, may have `inf` and `-inf`.

**A second fix.** The number of matches that were not cited counted each way to reach a witness, and gave 3,999 for 1,999. An audit of the journal found that this was on no list. Such an aggregate's matches are now counted again without those ways, which costs `why` two more relations.

**Test.** `aWitnessInsideACountDoesNotMultiplyItsMatches`, `norThoseThatAreLeftOut` and `aRowWithAnInfinityCanBeAskedAbout` in `DerivationsTest`.
