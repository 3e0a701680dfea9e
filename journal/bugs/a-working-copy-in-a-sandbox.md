# A working copy in a sandbox is not what it seems

Area: Working copies

**Found by** a tester who set up copies as agents' sandboxes do.

**Cause.** A scan took all that is not the tracked file for a delete, and all that is untracked for new. A sync took the whole copy for one mount.

**Fix.**

| What | Now |
|---|---|
| A device in a file's place, an empty file that is a mount, or a mounted directory with nothing that is tracked | Skipped. The mount is asked about only once the path differs, so a clean scan makes no more calls. |
| A file that no rename can replace | It is left before any step is taken, so the rest of its change stays too. Before, the rename failed after the others had gone in. |
| A mounted directory | Its files are staged on that mount. Writing them in place, as Git does, would tear a file in a crash. |
| A nested working tree of Git's, or a link named like an ignored directory | Skipped until it is named |
| A read-only `.ogv` | `status` and `diff` lock it for reading, and keep no stamps |

**Test.** In `checks/bugs/tests/copies/`: `what-an-empty-mount-hides-is-left-alone.py`, `sync-brings-no-half-of-a-change-to-a-mounted-file.py`, `sync-adds-moves-and-removes-in-a-mounted-directory.py`, `land-in-a-nested-git-worktree-takes-no-second-tree.py` and `status-works-where-the-copys-data-is-read-only.py`.

**Cost.** A sync makes two more `statx` calls for each file that it brings. One that is killed leaves an `.ogv` directory in a mounted one, until the next sync that brings something.
