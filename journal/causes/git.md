# Causes of bugs: Git

An [import or export](../../docs/git.md) translates between Git's snapshots and ogv's edits, while people work on both sides.

## Git's change had no version to stand on

To hold a clashing commit, the import searched ogv's past for a version that it fitted by text. Often there was none, or the wrong one fitted. Git now has [one held edit in each file](../one-held-edit-of-gits.md), measured from its own last version.

- [A held commit is made on the lines that Git's earlier ones wrote](../bugs/a-commit-is-made-on-gits-own-lines.md)
- [A commit on top of a held one](../bugs/a-commit-on-a-held-commit.md)
- [A held commit does not redo a dropped one beside it](../bugs/a-held-commit-redoes-no-dropped-one.md)
- [An import after a decided clash](../bugs/an-import-after-a-decided-clash.md)
- [Git's held removal is of the line that stands](../bugs/gits-held-removal-of-a-reverted-line.md)
- [Keeping all of Git's held commits doubles no line](../bugs/keep-all-of-gits-held-commits.md)

## An export came back unrecognised

A merge, pick, rebase or squash can bring ogv's own work back. Taken for new, it doubled lines or revived undone ones. Taken for old, it lost Git's. Where the import cannot tell, it now holds the change.

- [A cherry-pick of an export](../bugs/a-cherry-pick-of-an-export.md)
- [Exports of two branches](../bugs/exports-of-two-branches.md)
- [A merge of an export after a reverted pick](../bugs/export-that-is-merged-after-a-reverted-pick-comes-in.md)
- [A commit that is like an undone export](../bugs/commit-that-is-like-an-undone-export-loses-nothing.md)
- [A squash brings back no undone line that the file has elsewhere](../bugs/squash-brings-back-no-undone-line-that-the-file-has-elsewhere.md)
- [A guess at a squash only holds](../bugs/a-guess-at-a-squash-only-holds.md)

## A path means different files on the two sides

Git knows paths, and ogv knows files. After a move, a drop or a reused path, a commit was applied to the wrong one.

- [The file that Git's path means](../bugs/the-file-that-gits-path-means.md)
- [Git's dropped file is not its rival](../bugs/gits-dropped-file-is-not-its-rival.md)
- [Git's edit of a new file that was kept](../bugs/gits-edit-of-a-kept-new-file.md)
- [A side branch makes no second copy of a file that people have renamed](../bugs/a-side-branch-and-a-file-that-people-renamed.md)
- [A merged export is matched to its own files although their paths were reused](../bugs/an-exports-files-under-reused-paths.md)
- [Git's new file follows a directory that people have moved](../bugs/gits-new-file-follows-a-move.md)

## An interrupted run left half a step

A merge or a visit to a tag takes several operations. The next run undid the half without asking what had been built on it, and two runs at once missed each other.

- [An interrupted merge under people's work](../bugs/an-interrupted-merge-under-peoples-work.md)
- [An interrupted merge and a path that is used again](../bugs/an-interrupted-merge-and-a-reused-path.md)
- [An import that resumes after an export loses no commit](../bugs/import-that-resumes-after-an-export-loses-no-commit.md)
- [A resumed import leaves no file as a tag had it](../bugs/resumed-import-leaves-no-file-as-a-tag-had-it.md)
- [Imports from two machines write each commit once](../bugs/imports-from-two-machines-write-each-commit-once.md)
- [A killed import leaves no file in a moved directory](../bugs/a-killed-import-leaves-no-strays.md)

## An export trusted its last commit

It writes only what has changed since. That is wrong after a restore, after a file was left out, or after an upgrade that mended the tree.

- [An export after a restore takes no work out of Git](../bugs/export-after-a-restore-takes-no-work-out-of-git.md)
- [An export after a mirror names the file that it lacks](../bugs/export-after-a-mirror-names-the-file-that-it-lacks.md)
- [A Git mirror kept the bytes of a replica that an upgrade had mended](../bugs/export-has-the-tree-that-an-upgrade-mended.md)
- [An export of an older tag undoes no imported commit](../bugs/export-of-an-older-tag-undoes-no-imported-commit.md)

## Git's own conventions

Attributes, LFS, pack names, locks and `git gc` each have rules that the export had to match exactly.

- [`text=auto` in an export](../bugs/text-auto.md)
- [Git's delete of a file that an export converted](../bugs/gits-delete-of-a-converted-file.md)
- [An export can be read by its packs' names](../bugs/export-can-be-read-by-its-packs-names.md)
- [A mirror beside `git gc` lacks no object](../bugs/mirror-beside-gc-lacks-no-object.md)
- [A killed export's lock](../bugs/a-killed-exports-lock.md)
- [A name that Git takes for `.git`](../bugs/a-name-that-git-takes-for-its-own.md)

These cases are examples. The index has [all of this area](../bugs/README.md#git).
