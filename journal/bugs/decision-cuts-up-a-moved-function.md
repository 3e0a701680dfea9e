# A decision cuts up a function where others have moved

Area: Decisions

**Found by** the random stories of real functions, in about one keep of 750 with moves. A function had `#[test]` twice, or lay inside another.

**Cause.** A diff gives one function's first line to the next, if they start alike. The check for torn blocks looked only for a missing neighbour, and not for one too many.

**Fix.** Where lines have moved, a paragraph that reads the same in every version that has it must come out whole, with no repeated line of another beside it. Otherwise the decision is refused.

**Test.** `crates/client/tests/lines/functions.rs`.

**Cost.** One more pass over the file, only where a contested text was written again.
