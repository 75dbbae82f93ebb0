# A snapshot's age ignored GADGET-4's `Hubble`

**How it showed.** Found by a tester of 7143d708. A run with `HubbleParam` 1 and `Hubble` 68 was 9.3 Gyr old today, and not 13.7.

**Cause.** The Hubble constant was taken to be 100 km/s/Mpc times `HubbleParam`.

**Fix.** `Hubble` and the run's units take the place of the 100. `header` now has `Hubble`, and an append compares it.

**Test.** `FieldsTest.theAgeFollowsAHubbleConstantThatIsGivenWithoutH`.
