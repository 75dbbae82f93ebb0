# Long reasons and names made replies that ended the leader

**How it showed.** After 80 queries had failed with an `.error` of 1 MB, listing the queries ended each leader in turn. One submission with 300 outputs that shared a long column name ended two coordinators. A `.decl` of 30,000 relations by 30,000 columns ran the heap out while it was checked.

**Cause.** Parameters in messages, and the columns of a `.decl` with many names, multiply a program's text. Reasons were kept whole, and each listing was one frame.

**Fix.** The compiler bounds both products. A reason is cut to 4,000 characters, also when an older one is read. Listings come from the leader in pages, for which the request reserves heap, so one of over 128 KiB is not of a single moment. Any other reply that is too long is replaced by a refusal.

**Test.** `StateSizeTest`: `aLongReasonIsShortened`, `aShortProgramThatMultipliesItsTextIsRefused`, `aReplyThatIsTooLongIsRefused` and `theNamesOfLoadedRelationsAreChargedAndListedInPages`. Also `PagedListingTest`.
