# A kept file follows an older move after an import

Area: Backups

**Found by** a tester of the operator's tools. **Still open.** A change was held for missing a directory move, and its history was imported or rescued. Keeping it put the new file where a much older move of the same path had gone.

**Cause.** The step that holds such a change names the packs that its author had seen. After an import those are another cluster's, so every move in history counts as unseen.

**Why it stays.** Nothing else that is stored says what he had seen. The cut of the change's parents, or of its stamp, would each be right for some stories, and leave the file behind or send it too far in others. Neither was built.
Naming the missed move in that step would be exact, for changes that are held from then on.

**Test.** [`kept-file-follows-no-older-move-after-an-import.py`](../../checks/bugs/tests/backups/kept-file-follows-no-older-move-after-an-import.py), which is expected to fail.
