# A second reading of the last changed tests

Area: Checks

The commits from 58fd4e3b to 44ed8152 changed tests that only their authors had read. A model that wrote none of them read them, and asked of each whether it is as strict as before. It ran nothing.

| Where | What changed | As strict? | What would restore it |
|---|---|---|---|
| `client/tests/lines/functions.rs`, without moves | One keep in 100 may be refused. It was one in 200. | **No.** The cap was raised to fit the product. | One in 200 again, as a marked test |
| The same, with moves | One in 10, not one in 5. Calls and overruling keeps have new caps. | Stricter | |
| `check_alarms` in `sim/src/world.rs` | The alarm "no holder within reach" passes while volumes are unmounted, for any node and pack. | **Slightly looser,** with reason. Other alarms about views still fail, and so does this one at the end of a run. | Excuse only packs that are on no mounted disk |
| `removal-just-below-a-change-is-shown-in-its-place.py`, since 57b65d36 | The keep must leave `a` where the undo put it. It had to give Bob's file. | **No.** The listing is checked as before, and the manual has the new rule. But the keep restores no line, so that half of the bug is not tested. | Done: a case in which Ada moves `a` back by an edit, and the keep restores it |
| `later-pushes-give-a-branch-gits-tree.py` | Main changes Bob's files too. A push may close work after any merge, or while a directory of main's is gone. | **No,** for closed work. That is wider than the manual's exceptions. The stories are harder, and the check of authors has moved to another script. | Assert it for merges too, and excuse only what the manual names |
| `large-gitattributes-is-read-in-part.py` | It checks that the last mark is not read, and no longer measures memory. | **No.** A node that loads the whole file and parses 4 MiB would pass. | The 32 drafts and their cap, beside the new check |
| `inputs-near-the-limits-stop-no-node.py` | It adds undos and merges, and runs on four cores. | **Mixed.** Fewer threads leave more of the 1 GiB. | A run on all cores |
| `cluster-recovers-from-restart-and-freeze.py` | The load follows the best of ten measures of the cores. With under a third of them, the scene is not set. | Stricter than at 58fd4e3b. **Looser than at 57b65d36,** as a busy host may get a third of the load. | `RATE` at 110 a core, on a quiet host |
| `accept-loss-spares-later-sound-work.py` | It marks the new disks first, as the manual asks. | Yes. But as before, it passes with "nothing was lost" if no loss is listed in 30 s. | Make that a scene that was not set |
| The two scripts of versions from before the clone, and `version-that-the-copy-never-had-lands.py` | Older versions are refused without their old times. A formatter's work lands from two edits back. | Stricter | |
| `founding.rs`, the read-only folder's script, `balance.rs`, `merged_file.rs` | More cases, fewer aids, and all faults in place of the first | Stricter | |
| The scripts of refused and killed pushes, picked and imported entries, mounts and slow disks | More cases and sweeps, and a firmer scene | Yes, or stricter | |
| `close-of-a-branch-is-credited-to-who-closed-it.py` | Its pushes are forced, so that the bug shows again. | Yes. It stays marked. | |
| The other changed scripts | Marks removed, comments, lint, and one that now runs alone | Yes | |

It also read most of the product's changes in those commits, once and as a diff. It found no plain mistake that loses work or answers wrongly. That is weak evidence for the rules of keeps and of blank copies, which only runs can judge.
