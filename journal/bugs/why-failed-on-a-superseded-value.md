# `why` failed on the overflow of a superseded value

**Who found it.** An independent review of 7143d708.

**How it showed.** In a recursion that starts from the largest number, `why` exited 1 with an overflow for a row that is in the answer.

**Cause.** A value that rests on an earlier one of its key is explained by replaying the recursion in rounds. That makes every value final, so errors counted that the query had rightly passed over.

**Fix.** The replay turns the planner's error checks off, so a binding that fails derives nothing, as it did in the query. The query was complete, so no error of a final value is hidden.
Guarding each generated rule by tests would have needed the domain of every operator as source text.

**Test.** `DerivationsTest.theOverflowOfASupersededValueDoesNotCount`.
