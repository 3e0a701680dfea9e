# Text that was typed back is not doubled

Area: Undo

Found by a tester of undo. A deleted a function, B typed it in again, and undoing A gave it twice.

**Cause.** Lines were compared only by identity.

**Fix.** A stretch stays out if newer lines at its place have just its text. If those are undone in turn, it comes back.

**Test.** `checks/bugs/tests/undo/typed-back-lines-are-not-doubled.py`.

**On the way.** Going by stamps alone took an equal line that had always stood there for a newer one. The place must also have been edited since. A
stretch that was typed back only in part is restored whole, since single lines such as `}` match by chance.

**Cost.** Where others have worked at the place, the undo fetches the operations that have the removed text. The time was not measured.
