# One analyst's queries deleted another's answers

**How it showed.** An analyst's only answer was gone after 75 seconds, because another had run 1,010 tiny queries.

**Cause.** Beyond 1,000 results, `CatalogueGc` deleted the oldest quick ones, whoever owned them. When bytes were short, the analyst who held most paid for the whole excess, and running queries counted in choosing her.

**Fix.** The 1,000 are now each analyst's. Beyond 5,000 results in all, or half of the coordinators' room, every analyst is cut to the same level (max-min fairness), so one who is below it loses nothing. Listings can be five times as long.

**Test.** `CatalogueGcTest`: `anAnalystLosesNoResultToTheNumberOfAnothers` and `beyondFiveThousandOnlyThoseWhoHaveMostLoseAny`.
