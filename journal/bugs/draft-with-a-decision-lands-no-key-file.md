# A draft with a decision lands no key file

Area: Keys

**Found by** a review of the design. An HTTP draft that spliced in a private key was refused, unless it also had a decision.

**Cause.** Any decision in a plan turned the check off for all of the plan.

**Fix.** Only the edits by which a decision carries lines between its own files are passed over, as those are in history already. A merged file is checked on the way that every decision takes, so Rust's `decide` checks it too.

**Test.** `checks/bugs/tests/keys/draft-with-a-decision-lands-no-key-file.py`.

**Cost.** None.
