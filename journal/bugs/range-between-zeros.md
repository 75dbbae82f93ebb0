# `range(-0.0, 0.0)` was empty

**How it showed.** It gave nothing, though -0.0 comes before 0.0.

**Cause.** A range of floats compared as IEEE does, where the zeros are equal.

**Fix.** It uses the language's order. So a falling range that ends at -0.0 now includes 0.0.

**Test.** `zeros` in `CornersTest`.

**Since then.** There is only [one zero](../decisions/negative-zero.md), so this range is empty again, and rightly.
