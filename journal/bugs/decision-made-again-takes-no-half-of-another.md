# A decision that is made again takes no half of another change

Area: Decisions

Found by a developer, reading the code. A decision went stale and was made again. By then the change under its contender was held, and the decision
put that change's lines in one of its two files.

**Cause.** The refusals of half a change, and of a file whose lines live on in another, ran only when a decision was first planned.

**Fix.** They run on the new reading too.

**Test.** `a_decision_that_is_made_again_takes_no_half_of_a_change_that_is_held_under_it_by_then` in `crates/client/tests/lines/whole.rs`.

**On the way.** The first test voided the lower change after its `Publish`, which one node refuses. It now holds that change again by undoing its
drop.

**Cost.** The same few reads as the first time, when a decision is made again.
