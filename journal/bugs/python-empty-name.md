# Python dropped a whole data set for an empty relation name

**How it showed.** `drop("sky", "")` deleted every relation. Likewise `types=0` loaded every particle type.

**Cause.** The arguments were tested for truth, and not for `None`.

**Fix.** An empty name is refused, and a lone type is that type.

**Test.** `test_an_empty_name_drops_nothing`.
