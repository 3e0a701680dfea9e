# A watcher that changes region hears nothing twice

Area: Watches and history

Found by a tester of watches, before the release. A watcher heard `held` and `decided`, went on in another region, and heard them again. Under load it heard just `held` again for 1 of 386 edits, so its last word was wrong.

**Cause.** A token named each notice by a hash, which we took to be the same in every view. A view that takes a hold and its decision in one look knows neither the conflict nor the rival, so its hashes differ.

**Fix.** A token also has each notice's *word*: the operation, and the state that it was left in. If a view lacks a hash, the watcher goes on after its last word on that operation, at an exact cut. A mailbox that changes views knows twins by their words too.

**Test.** `checks/bugs/tests/watches/watcher-that-changes-region-hears-nothing-twice.py`.

**Cost.** An operation's id in the token for each recent `held` or `decided`. One scan of stored notices, and no replay, when two views differ.

**Left.** In three random runs afterwards, 1 of 1,112 edits still ended on a repeated `held`, for the watcher that changes nodes at each update. We did not find why. One guess: a change's files have different rivals, so their holds have different hashes, while their decisions have one.
