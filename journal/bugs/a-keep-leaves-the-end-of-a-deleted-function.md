# A keep leaves the end of a deleted function

Area: Decisions

**Found by** a tester of decisions. Two agents delete neighbouring functions, and both are kept. A bare `Ok(())` and `}` stayed, as "only moved".

**Cause.** The kept side's base had another function's `Ok(())`, so the file's last one passed for a line that the side keeps.

**Fix.** A line that the kept side removes by its id never stays. And text spares a line only if its whole block was moved there.

**Test.** `decisions/keep-of-a-deleted-function-leaves-no-end-of-it-behind.py`.

**Cost.** A keep against a block that was both moved and edited is now refused. It used to leave the moved part.
