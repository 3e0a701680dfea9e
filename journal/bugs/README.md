# Bugs

Each of these pages says who found a bug, how it showed, its cause, its fix and its test. The testers that they name are models that did not write the code.
This list is for searching. To read, start with [the causes in each area](../README.md#why-bugs-happened).

<!-- Made by `python3 -m checks.indexes`. -->

### Working copies

- [A copy after `chmod -R`](a-copy-after-chmod.md)
- [A working copy's new files ignore the moves that it has made](a-copy-knows-its-own-moves.md)
- [A deleted rule whose text is not at hand](a-deleted-rule-with-no-base.md)
- [A discard of nothing changes no later sync](a-discard-of-nothing.md)
- [A discard tells of an earlier land](a-discard-tells-of-an-earlier-land.md)
- [A dry run knows that an entry waits with a held edit](a-dry-run-of-an-entry-on-a-held-edit.md)
- [A `.gitignore` that is set aside](a-gitignore-that-is-set-aside.md)
- [A guessed move stays a guess](a-guessed-move-stays-a-guess.md)
- [A held delete that others make too](a-held-delete-that-others-make-too.md)
- [A kept land after a decision](a-kept-land-after-a-decision.md)
- [A kept new file is not landed again at its old path](a-kept-new-file-follows-in-its-copy.md)
- [A land of part of a directory](a-land-of-part-of-a-directory.md)
- [A land on a full disk](a-land-on-a-full-disk.md)
- [A link in place of a directory](a-link-over-a-directory.md)
- [A land deletes all that a sandbox hides](a-mask-with-one-tracked-name.md)
- [A merge tool and two files that clash alike](a-merge-tool-and-twin-files.md)
- [A merged land replaces its held one after both sides have moved the file](a-merged-land-after-both-move-the-file.md)
- [A mistyped token is not kept](a-mistyped-token-is-not-kept.md)
- [A directory's move deletes its masked files](a-move-deletes-masked-files.md)
- [A move onto a path that the tree has filled](a-move-onto-a-taken-path.md)
- [A move that is taken back](a-move-that-is-taken-back.md)
- [A plain move whose base is not at hand](a-move-with-no-base.md)
- [A moved file is no `.yours`](a-moved-file-is-no-yours.md)
- [A named delete of a secret lands](a-named-delete-of-a-secret-lands.md)
- [A new file at the old path of a move](a-new-file-at-the-old-path.md)
- [A path that a partial clone begins to follow](a-path-that-a-clone-begins-to-follow.md)
- [A plain move of a file that others deleted](a-plain-move-of-a-deleted-file.md)
- [A plain move of large text](a-plain-move-of-large-text.md)
- [A refused land withdraws nothing](a-refused-land-withdraws-nothing.md)
- [A replacement is saved before held work is withdrawn](a-replacement-goes-first.md)
- [A rule that both sides delete](a-rule-that-both-sides-delete.md)
- [A secret is no move of its template](a-secret-is-no-move.md)
- [A stale buffer reverts a colleague after a stuck edit is merged](a-stale-buffer-after-a-stuck-merge.md)
- [A stale buffer reverts a colleague once its file has a new id or path](a-stale-buffer-outlives-an-id.md)
- [A stale buffer passes if it has one line that the sync brought](a-stale-buffer-with-one-synced-line.md)
- [A sync says that it took held work out](a-sync-says-what-is-held.md)
- [A tracked `.env` that moves with its directory](a-tracked-secret-that-moves.md)
- [The guard against stale buffers refuses a formatter's work](a-version-that-the-copy-never-had.md)
- [A visit to a tag keeps unlanded edits](a-visit-to-a-tag-keeps-edits.md)
- [A whole `.yours` file](a-whole-yours-file.md)
- [A working copy in a sandbox is not what it seems](a-working-copy-in-a-sandbox.md)
- [A write through a mapping](a-write-through-a-mapping.md)
- [A command acts only on the version that its caller saw](acting-only-on-what-was-seen.md)
- [An author hears of work that is dropped, undone or deleted](an-author-hears-of-lost-work.md)
- [An older version of a file comes back, and a land reverts a colleague](an-older-version-comes-back.md)
- [Another user's open file](another-users-open-file.md)
- [A backup that lacks only the last edit before the clone lands](backup-that-lacks-only-the-last-edit.md)
- [Backups of ignored files](backups-of-ignored-files.md)
- [Changing a new file that has been decided](changing-a-decided-new-file.md)
- [Changing a held new file](changing-a-held-new-file.md)
- [A condition sees what an upgrade has mended](condition-sees-what-an-upgrade-mended.md)
- [A working copy kept the bytes of a replica that an upgrade had mended](copy-gets-the-tree-that-an-upgrade-mended.md)
- [A copy leaves a branch that is closed during a merge](copy-leaves-a-branch-that-is-closed-during-a-merge.md)
- [A decision during a second land doubles no line](decision-during-a-second-land-doubles-no-line.md)
- [A decision lands no markers](decision-lands-no-markers.md)
- [The delete of a secret lands when its directory is named](delete-of-a-secret-lands-or-is-named.md)
- [A diff takes `now` as a cut](diff-takes-now-as-a-cut.md)
- [A discarded file gets the lines that a decision keeps](discarded-file-gets-the-lines-that-are-kept.md)
- [Dropped line comes back once below a new line](dropped-line-comes-back-once-below-a-new-line.md)
- [A copy has its own line twice, if a drop is reversed](dropped-line-that-comes-back-is-there-once.md)
- [An edit beneath a volume takes back a sync](edit-beneath-a-volume.md)
- [Empty files are no evidence of a move](empty-files-are-no-evidence.md)
- [A copy's equal edit is not counted once](equal-edit-of-a-copy-is-not-counted-once.md)
- [First and third lands that are kept double no line](first-and-third-lands-that-are-kept-double-no-line.md)
- [Git neither adds nor cleans `.ogv`](git-add-works-under-a-list-of-allowed-files.md)
- [After two commits, a land took what Git had put back](git-checkout-after-two-commits-reverts-nothing-in-silence.md)
- [A Git repository whose `.git` is a file went unseen](git-checkout-in-a-linked-worktree-reverts-nothing-in-silence.md)
- [`git stash --all` leaves `.ogv` out](git-stash-of-all-files-leaves-the-copys-data-out.md)
- [Git takes a copy's data under an allow list](git-stash-under-an-allow-list-leaves-the-copys-data-out.md)
- [A land took what Git had put back from its index or from another branch](git-switch-back-reverts-nothing-in-silence.md)
- [Going back past your own land](going-back-past-your-own-land.md)
- [Half of a held change](half-of-a-held-change.md)
- [Held work stays while its `.yours` does](held-work-stays-while-its-yours-does.md)
- [`--if-unchanged` after a sync that was cut short](if-unchanged-after-a-cut-short-sync.md)
- [`--if-unchanged` and a move into its path](if-unchanged-and-a-move-into-its-path.md)
- [An ignored file that is renamed before any command sees it](ignored-file-moved-to-another-name.md)
- [Keeping a later land keeps its order](keeping-a-later-land-keeps-its-order.md)
- [Kept empty files of one name each follow their own](kept-empty-files-of-one-name-each-follow-their-own.md)
- [A land after a merge joins no stranger's branch](land-after-a-merge-joins-no-strangers-branch.md)
- [A land after taking the other side withdraws the held change](land-after-taking-theirs-withdraws-the-held-change.md)
- [A land beside a saving tool deletes nothing](land-beside-a-saving-tool-deletes-nothing.md)
- [A land during a slow save deletes the file](land-during-a-slow-save-deletes-nothing.md)
- [A land took its own withdrawal for somebody's decision](land-of-two-merges-tells-of-no-decision.md)
- [A land on a branch calls no own change another's](land-on-a-branch-calls-no-own-change-anothers.md)
- [A land on a branch tells of a kept land on main](land-on-a-branch-tells-of-a-kept-land-on-main.md)
- [A land on a branch that was called unsaved applied twice](land-on-a-branch-that-is-called-unsaved-lands-once.md)
- [A land passes a pipe in a file's place](land-passes-a-pipe-in-a-files-place.md)
- [A land takes markers from a renamed file](land-takes-no-markers-from-a-renamed-file.md)
- [A land withdrew a held change whose merge was given up](land-withdraws-no-other-held-change.md)
- [Large text in a land of each file](large-text-in-a-land-of-each-file.md)
- [A line that was removed in a merge stays out after a decision](line-removed-in-a-merge-stays-out-after-a-decision.md)
- [Markers of a second merge](markers-of-a-second-merge.md)
- [Markers under another name](markers-under-another-name.md)
- [A merge after a decision has a true base](merge-after-a-decision-has-a-true-base.md)
- [A merge marks a line that both sides moved](merge-marks-a-line-that-both-sides-moved.md)
- [A merge puts no edit into a swapped record](merge-puts-no-edit-into-a-swapped-record.md)
- [`sync --merge` straight after a held land replaced its files](merge-straight-after-a-held-land-keeps-its-lines.md)
- [Merges made by hand are kept](merges-made-by-hand-are-kept.md)
- [Merging with a decision on your own lines](merging-with-a-decision-on-your-own-lines.md)
- [A changed secret that has moved outlives the next land](moved-secret-outlives-a-second-land.md)
- [A new file follows the move of the branch that it is taken to](new-file-follows-the-move-of-the-branch-it-is-taken-to.md)
- [A new file gets no access list from above its directory](new-file-gets-no-access-list-from-above-its-directory.md)
- [A working copy's new file does not stay behind in a moved directory](new-file-is-held-by-an-unseen-move.md)
- [New files get their own ids](new-files-get-their-own-ids.md)
- [A new volume with an older file takes back a land](new-volume-with-an-older-file.md)
- [A partial clone cannot merge a held file that has moved out](partial-clone-merges-a-held-file-that-moved-out.md)
- [A power cut after a land empties no file](power-cut-after-a-land-empties-no-file.md)
- [Recalled edits follow a rename](recalled-edits-follow-a-rename.md)
- [A refused land moved its copy to another branch](refused-land-leaves-the-copy-on-its-branch.md)
- [A refused land stopped its working copy while a far region was down](refused-land-stops-no-copy-while-a-far-region-is-down.md)
- [A refused land hid the earlier one that it had sent](refused-land-tells-of-the-earlier-one-that-it-sent.md)
- [Rules outside a partial clone](rules-outside-a-partial-clone.md)
- [Setting aside a file with a long name](setting-aside-a-long-name.md)
- [Credentials with spaces around the sign](settings-with-spaces.md)
- [A stale buffer reverts a colleague after its own edit has landed](stale-buffer-of-an-edit-that-has-landed.md)
- [A switch leaves a branch that reuses a moved directory's name](switch-leaves-a-branch-that-reuses-a-moved-directorys-name.md)
- [A switch loses nothing that a sync would keep](switch-there-and-back-keeps-a-new-file.md)
- [A sync brought half of a merged branch's change](sync-brings-no-half-of-a-merged-branchs-change.md)
- [A sync counts no equal edit once](sync-counts-no-equal-edit-once.md)
- [A sync forgot the delete of a file that had moved out](sync-forgets-no-delete-of-a-file-that-moved-out.md)
- [A sync keeps a file's access list](sync-keeps-a-files-acl.md)
- [A sync takes a new file along with its directory](sync-takes-a-new-file-along-with-its-directory.md)
- [The token of the files](the-token-of-the-files.md)
- [A tracked file that a rule hides stays when it is moved back](tracked-ignored-file-moved-back-stays.md)
- [What a copy takes back leaves its held change](what-a-copy-takes-back-leaves-its-held-change.md)
- [Withheld files follow their directory](withheld-files-follow-their-directory.md)
- [A working copy outlives `git clean`](working-copy-outlives-git-clean.md)

### Git

- [A broken tag](a-broken-tag.md)
- [An edit that comes with the return of its file is not held](a-call-is-checked-as-a-whole.md)
- [A cherry-pick of an export](a-cherry-pick-of-an-export.md)
- [A held commit is made on the lines that Git's earlier ones wrote](a-commit-is-made-on-gits-own-lines.md)
- [A commit on top of a held one](a-commit-on-a-held-commit.md)
- [A dry run writes, and checks too little](a-dry-run-writes-and-checks-too-little.md)
- [A follow-up move is no rival of Git's](a-follow-up-move-is-no-rival.md)
- [A forced push of a merged tip](a-forced-push-of-a-merged-tip.md)
- [A guess at a squash only holds](a-guess-at-a-squash-only-holds.md)
- [A held commit does not redo a dropped one beside it](a-held-commit-redoes-no-dropped-one.md)
- [A killed export's lock](a-killed-exports-lock.md)
- [A killed import leaves no file in a moved directory](a-killed-import-leaves-no-strays.md)
- [A large commit reuses a path](a-large-commit-reuses-a-path.md)
- [A late copy of a commit](a-late-copy-of-a-commit.md)
- [A later push makes everything anew](a-later-push-makes-everything-anew.md)
- [A link from Git is held whole](a-link-from-git-is-held-whole.md)
- [A merged export does not repeat Git's earlier commits](a-merged-export-repeats-no-commit.md)
- [A merging pull sends a push again](a-merging-pull-sends-a-push-again.md)
- [A mirror credits an undo to the lines' writer](a-mirror-credits-an-undo-to-the-lines-writer.md)
- [A move that both sides made](a-move-that-both-sides-made.md)
- [A moved file passes the guard for secrets](a-moved-file-passes-the-guard-for-secrets.md)
- [A name that Git takes for `.git`](a-name-that-git-takes-for-its-own.md)
- [A new file follows a directory that Git has moved](a-new-file-follows-gits-move.md)
- [A push closes the last one first](a-push-closes-the-last-one-first.md)
- [A push has its own rule for moves](a-push-has-its-own-rule-for-moves.md)
- [A push passes a move that Git never had](a-push-passes-a-move-that-git-never-had.md)
- [A push to the mirror's own branch](a-push-to-the-mirrors-own-branch.md)
- [A push waits for two merges](a-push-waits-for-two-merges.md)
- [A push's conflict shows an earlier namesake](a-pushs-conflict-shows-an-earlier-namesake.md)
- [A queued branch's commit names its whole batch](a-queued-branchs-commit-names-its-whole-batch.md)
- [A rename on a side branch](a-rename-on-a-side-branch.md)
- [Git's revert on a busy file](a-revert-on-a-busy-file.md)
- [A revoked push is told of a merge](a-revoked-push-is-told-of-a-merge.md)
- [A keep of Git's side took earlier edits for later ones](a-scaffold-names-one-rival.md)
- [A side branch makes no second copy of a file that people have renamed](a-side-branch-and-a-file-that-people-renamed.md)
- [A tag and a branch hide each other](a-tag-and-a-branch-hide-each-other.md)
- [A tag that Git has moved](a-tag-that-git-has-moved.md)
- [A merged export is matched to its own files although their paths were reused](an-exports-files-under-reused-paths.md)
- [An import after a decided clash](an-import-after-a-decided-clash.md)
- [An import doubles a pushed entry](an-import-doubles-a-pushed-entry.md)
- [An import names the files that follow a move, and those that cannot](an-import-names-its-strays.md)
- [An import does not make an exported move again](an-import-redoes-no-exported-move.md)
- [An interrupted merge and a path that is used again](an-interrupted-merge-and-a-reused-path.md)
- [An interrupted merge under people's work](an-interrupted-merge-under-peoples-work.md)
- [Three marks in `.gitattributes` are lost in silence](attributes-that-mark-no-file.md)
- [Git's revert spares what others wrote inside its block](bot-spares-lines-inside-a-block-that-git-reverts.md)
- [A commit that is like an undone export](commit-that-is-like-an-undone-export-loses-nothing.md)
- [Common settings of Git stop a push](common-settings-of-git-stop-a-push.md)
- [A deepened clone imports no commit twice](deepened-clone-imports-no-commit-twice.md)
- [After a rewrite, one author does not hear of a clash with Git](each-author-hears-of-a-clash-with-git-after-a-rewrite.md)
- [Each author hears of a clash with Git](each-author-hears-of-a-clash-with-git.md)
- [An edit finds its exported file beside one that was signed earlier](edit-finds-its-exported-file-beside-one-signed-earlier.md)
- [Git's edit of its dropped file is held with all of that file](edit-of-a-dropped-file-is-held-whole.md)
- [Git's edit of dropped lines spares another's equal ones](edit-of-dropped-lines-spares-equal-ones.md)
- [An entry outlives a round trip through Git](entry-outlives-a-round-trip-through-git.md)
- [An entry spoils no link or binary that Git made of its list](entry-spoils-no-link-or-binary-that-git-made-of-its-list.md)
- [An export after a bundle follows a file that the copy moved](export-after-a-bundle-follows-a-file-that-the-copy-moved.md)
- [An export after a mirror names the file that it lacks](export-after-a-mirror-names-the-file-that-it-lacks.md)
- [An export after a restore takes no work out of Git](export-after-a-restore-takes-no-work-out-of-git.md)
- [An export can be read by its packs' names](export-can-be-read-by-its-packs-names.md)
- [An export to a clone that is behind](export-descends-from-the-imports-that-a-clone-has.md)
- [A Git mirror kept the bytes of a replica that an upgrade had mended](export-has-the-tree-that-an-upgrade-mended.md)
- [An export ignores an `eol` that Git ignores](export-ignores-an-eol-that-git-ignores.md)
- [An export leaves Git's tag of a tree alone](export-leaves-gits-tag-of-a-tree-alone.md)
- [An export obeys a shared repository](export-obeys-a-shared-repository.md)
- [An export of an older tag undoes no imported commit](export-of-an-older-tag-undoes-no-imported-commit.md)
- [An export passes an empty directory of references](export-passes-an-empty-directory-of-references.md)
- [A merge of an export after a reverted pick](export-that-is-merged-after-a-reverted-pick-comes-in.md)
- [An exported tag does not hide the mirror's branch](exported-tag-does-not-shadow-the-mirrors-branch.md)
- [No tag is exported with an outdated file](exported-tag-has-the-file-that-its-mirror-left-out.md)
- [Exports after `bundle import`](exports-after-a-bundle.md)
- [Exports of two branches](exports-of-two-branches.md)
- [A file that a later push puts back loses main's edits](file-that-a-later-push-puts-back.md)
- [A file that is renamed back is imported twice](file-that-is-renamed-back-is-imported-twice.md)
- [Further pushes differ from their sum](further-pushes-differ-from-their-sum.md)
- [Git's next commit after a merge by hand, or after an undo](git-commits-after-a-hand-merge-or-an-undo.md)
- [`git import` after `bundle import`](git-import-after-a-bundle.md)
- [Git's change of an exported LFS file is no clash](gits-change-of-an-exported-lfs-file-is-no-clash.md)
- [Git's clash shows although it also changes Git's own new lines](gits-clash-shows-beside-its-own-lines.md)
- [Git's delete of a file that an export converted](gits-delete-of-a-converted-file.md)
- [Git's delete of a held line is not passed over](gits-delete-of-a-held-line.md)
- [Git's delete of an edited file is passed over](gits-delete-of-an-edited-file-is-held.md)
- [Git's dropped file is not its rival](gits-dropped-file-is-not-its-rival.md)
- [Git's edit of a file with mixed endings is no clash](gits-edit-of-a-file-with-mixed-endings-is-no-clash.md)
- [Git's edit of a new file that was kept](gits-edit-of-a-kept-new-file.md)
- [Git's file at a path that a claim took](gits-file-at-a-claimed-path.md)
- [Git's held append finishes the last line](gits-held-append-finishes-the-last-line.md)
- [Git's held edit of a CRLF file stays small](gits-held-edit-keeps-crlf.md)
- [Git's held removal is of the line that stands](gits-held-removal-of-a-reverted-line.md)
- [Git's line goes below the entries that are there](gits-line-goes-below-the-entries-that-are-there.md)
- [Git's new file follows a directory that people have moved](gits-new-file-follows-a-move.md)
- [Git's removal of a line that people have moved is held](gits-removal-of-a-moved-line.md)
- [Git's revert leaves an exported LFS file its contents](gits-revert-leaves-an-exported-lfs-file-its-contents.md)
- [Git's revert of a change that people made too](gits-revert-spares-an-equal-change-of-peoples.md)
- [An import from Git lands no key file](import-lands-no-key-file.md)
- [An import repeats no line that lacked its newline](import-repeats-no-unfinished-line.md)
- [An import that a rule stopped loses no commit](import-that-a-rule-stopped-loses-no-commit.md)
- [An import that resumes after an export loses no commit](import-that-resumes-after-an-export-loses-no-commit.md)
- [An imported delete splits no change](imported-delete-splits-no-change.md)
- [An imported tag holds no edit that has no rival](imported-tag-holds-no-edit-that-has-no-rival.md)
- [An imported tag holds no move that has no rival](imported-tag-holds-no-move-that-has-no-rival.md)
- [Imports from two machines write each commit once](imports-from-two-machines-write-each-commit-once.md)
- [Without the first node, two imports write a commit twice](imports-without-the-first-node-write-each-commit-once.md)
- [Keeping all of Git's held commits doubles no line](keep-all-of-gits-held-commits.md)
- [Keeping Git's last held commit keeps its earlier ones](keeping-gits-last-commit.md)
- [Keeping Git's delete removes Git's lines](kept-delete-removes-gits-lines.md)
- [A killed export blocks no later one](killed-export-blocks-no-later-one.md)
- [A killed first export blocks no later one](killed-first-export-blocks-no-later-one.md)
- [A line that Git moves in a list is not lost](line-that-git-moves-in-a-list-is-not-lost.md)
- [A line that Git moves twice outlives a merged export](line-that-git-moves-twice-outlives-a-merged-export.md)
- [A merge doubles an entry whose commit came to main another way](merge-doubles-an-entry-that-came-another-way.md)
- [A merge takes the credit for a change of over 4 MiB](merge-takes-no-credit-for-a-change-of-over-4-mib.md)
- [A merge takes no credit for a large file](merge-takes-no-credit-for-a-large-file.md)
- [A merged export brings back no removed entry](merged-export-brings-back-no-removed-entry.md)
- [A mirror beside `git gc` lacks no object](mirror-beside-gc-lacks-no-object.md)
- [A mirror credits a change that lands during an import](mirror-credits-a-change-that-lands-during-an-import.md)
- [A mirror credits a merged branch to its author](mirror-credits-a-merged-branch-to-its-author.md)
- [A mirror joins packs after a killed gc](mirror-joins-packs-after-a-killed-gc.md)
- [A mirror joins packs beside `git maintenance`](mirror-joins-packs-beside-git-maintenance.md)
- [A mirror keeps a filtered file that moves](mirror-keeps-a-filtered-file-that-moves.md)
- [A mirror keeps line authors after a restart](mirror-keeps-line-authors-after-a-restart.md)
- [A mirror keeps one author's merged change in one commit](mirror-keeps-one-authors-merged-change-in-one-commit.md)
- [A mirror loses the authors of a file that makes way in a rush](mirror-keeps-the-authors-of-a-file-that-makes-way-in-a-rush.md)
- [A mirror loses the authors of a moved file in a rush](mirror-keeps-the-authors-of-a-moved-file-in-a-rush.md)
- [A new file follows a directory that Git moves and rewrites](new-file-follows-a-directory-that-git-moves-and-rewrites.md)
- [New rules for files that are exported already](new-rules-for-exported-files.md)
- [One like file is no move of a directory](one-like-file-is-no-move.md)
- [Git's edit of a busy file that was made in ogv](one-line-of-a-busy-file.md)
- [One tag stops no mirror](one-tag-stops-no-mirror.md)
- [Pushes under two names double an entry](pushes-under-two-names-double-an-entry.md)
- [Rebased exports with a rename are no clash](rebased-exports-with-a-rename-are-no-clash.md)
- [A resumed import brings back no file that Git deleted](resumed-import-brings-back-no-file-that-git-deleted.md)
- [A resumed import leaves no file as a tag had it](resumed-import-leaves-no-file-as-a-tag-had-it.md)
- [A resumed import loses no file after visits to two tags](resumed-import-loses-no-file-after-visits-to-two-tags.md)
- [Git's revert of a kept block is held](revert-of-a-kept-block-is-held.md)
- [A running mirror undoes no commit that is held again](running-mirror-undoes-no-commit-that-is-held-again.md)
- [A shallow clone takes no imported line's author](shallow-clone-takes-no-imported-lines-author.md)
- [A squash brings back no undone line that the file has elsewhere](squash-brings-back-no-undone-line-that-the-file-has-elsewhere.md)
- [A squash without its branch brings back no undone LFS file](squash-without-its-branch-brings-back-no-undone-lfs-file.md)
- [Submodules without the last import](submodules-without-the-last-import.md)
- [`text=auto` in an export](text-auto.md)
- [The file that Git's path means](the-file-that-gits-path-means.md)
- [The mirror gives each claim to its author](the-mirror-and-claims.md)
- [The mirror hides a directory's move](the-mirror-hides-a-directorys-move.md)
- [Two mirrors that start at once both go on](two-mirrors-that-start-at-once-both-go-on.md)
- [Squashes, stalled mirrors and the log of imported history](what-git-does-not-record.md)

### Decisions

- [A bot lands no third of a lock file](a-bot-lands-no-third-of-a-lock-file.md)
- [A branch's conflict over a path starts a merge from the tree's file](a-branchs-conflict-over-a-path-shows-the-trees-file.md)
- [A change of mode does not cost a file its path](a-change-of-mode-keeps-the-path.md)
- [A change over a large directory can be kept](a-change-over-a-large-directory-can-be-kept.md)
- [Keeping in a crowded conflict spares the lines beside it](a-crowded-keep-spares-lines-beside.md)
- [A decision does not double a file that was joined to another](a-decision-does-not-double-a-joined-file.md)
- [A decision that is made again takes nothing unseen](a-decision-made-again-takes-nothing-unseen.md)
- [A decision tears a moved function](a-decision-tears-a-moved-function.md)
- [A drop between an undo's steps loses nothing](a-drop-between-an-undos-steps-loses-nothing.md)
- [A held change names each author](a-held-change-names-each-author.md)
- [A keep brings back an undone copy](a-keep-brings-back-an-undone-copy.md)
- [A keep cuts up a bystander's function](a-keep-cuts-up-a-bystanders-function.md)
- [A keep depends on its node's cache](a-keep-depends-on-its-nodes-cache.md)
- [A keep is refused for a common line](a-keep-is-refused-for-a-common-line.md)
- [A keep leaves the changed line of a move](a-keep-leaves-the-changed-line-of-a-move.md)
- [A keep leaves the end of a deleted function](a-keep-leaves-the-end-of-a-deleted-function.md)
- [A keep loses a function that was pasted with a change](a-keep-loses-a-function-that-was-pasted-with-a-change.md)
- [A keep loses a line that left a like one behind](a-keep-loses-a-line-that-left-a-like-one-behind.md)
- [A keep takes a function that came with a rewrite](a-keep-takes-a-function-that-came-with-a-rewrite.md)
- [A chain that is kept is not called dropped](a-kept-chain-is-not-called-dropped.md)
- [A kept change gives a regular file again](a-kept-change-gives-a-regular-file-again.md)
- [A kept change has every edit of its new file](a-kept-change-has-every-edit-of-its-new-file.md)
- [A kept change has the paths that its author gave](a-kept-change-has-its-own-paths.md)
- [A kept change has a later move or delete of its new file](a-kept-change-has-later-names-of-its-new-file.md)
- [A kept decision names what it drops](a-kept-decision-names-what-it-drops.md)
- [A list needs no final newline](a-list-needs-no-final-newline.md)
- [A merge by old and new drops no edit that is held elsewhere](a-merge-by-old-and-new-settles-its-own-edit.md)
- [A merge by words keeps equal lines](a-merge-by-words-keeps-equal-lines.md)
- [A merge does not double lines that a decision has placed](a-merge-does-not-double-placed-lines.md)
- [A merge does not put an edit in a record that a diff mistook](a-merge-follows-a-swap-with-an-edit.md)
- [A merge does not put an edit in a swapped record](a-merge-follows-swapped-records.md)
- [A merge keeps a newer edit beside it](a-merge-keeps-a-newer-edit-beside-it.md)
- [A merge leaves equal changes open](a-merge-leaves-equal-changes-open.md)
- [A merge spares the rival's other hunks](a-merge-spares-the-rivals-other-hunks.md)
- [A merge tells equal lines apart](a-merge-tells-equal-lines-apart.md)
- [A merge tool gets each held edit once](a-merge-tool-gets-each-edit-once.md)
- [A merged file keeps work that its author never saw](a-merged-file-keeps-unseen-work.md)
- [A removal just below a change was shown a line too low](a-removal-just-below-a-change.md)
- [A replace beside a splice keeps the order](a-replace-beside-a-splice-keeps-the-order.md)
- [A typed merge looks in the contested file](a-replace-looks-in-the-contested-file.md)
- [A second kept change finds the file that the first made](a-second-kept-change-finds-the-new-file.md)
- [A side says who deleted its lines](a-side-says-who-deleted-its-lines.md)
- [A side shows a moved line twice](a-side-shows-a-moved-line-twice.md)
- [A side that is kept again has its lines](a-side-that-is-kept-again-has-its-lines.md)
- [A side that is kept again is kept whole](a-side-that-is-kept-again-is-kept-whole.md)
- [A splice beside a replace hits its own record](a-splice-beside-a-replace-hits-its-record.md)
- [A splice stays outside a replacement](a-splice-stays-outside-a-replacement.md)
- [A tool on a branch doubles no moved line](a-tool-on-a-branch-doubles-no-moved-line.md)
- [A CRLF file that ends in a carriage return takes appends](a-trimmed-crlf-file-takes-appends.md)
- [A merge by old and new takes no line out of the held edit's other function](a-typed-line-takes-no-held-lines-place.md)
- [A typed merge keeps a held deletion beside it](a-typed-merge-keeps-a-deletion-beside-it.md)
- [A typed merge takes no line from elsewhere](a-typed-merge-takes-no-line-from-elsewhere.md)
- [Adopting a held change's files](adopting-a-held-changes-files.md)
- [A concurrent edit beside a replace hits its own record](an-edit-beside-a-replace-hits-its-record.md)
- [An edit survives a swap on a partial read](an-edit-survives-a-swap-on-a-partial-read.md)
- [An edit survives a swap that also changes a field](an-edit-survives-a-swap-with-a-change.md)
- [A list entry that is built on a remade one lands](an-entry-on-a-remade-one-lands.md)
- [An undo keeps a line that two authors added](an-undo-keeps-a-line-that-both-added.md)
- [A side that has been undone offers no lines](an-undone-side-offers-no-lines.md)
- [Blocks that are held again keep their authors order](blocks-that-are-held-again-keep-their-authors-order.md)
- [The bot spares a line that a lost undo holds again](bot-spares-a-line-that-a-lost-undo-holds-again.md)
- [Bots with a tool double no line](bots-with-a-tool-double-no-line.md)
- [A change held for a binary list cannot be kept](change-held-for-a-binary-list-cannot-be-kept.md)
- [A change over a dropped one takes no half of another](change-over-a-dropped-one-takes-no-half-of-another.md)
- [A change that is held again can be merged](change-that-is-held-again-can-be-merged.md)
- [A function that changes on its way to another file is lost](changed-function-is-lost-between-files.md)
- [A decision cuts up a function where others have moved](decision-cuts-up-a-moved-function.md)
- [A decision that is made again brings back no deleted line](decision-made-again-brings-back-no-deleted-line.md)
- [A decision that is made again takes no half of another change](decision-made-again-takes-no-half-of-another.md)
- [A deletion survives a repeated decision](deletion-survives-a-repeated-decision.md)
- [Each held new file has its own conflict](each-held-new-file-has-its-own-conflict.md)
- [Each merged file of a working copy is checked](each-merged-file-of-a-copy-is-checked.md)
- [A new record in a deleted one's place](edit-follows-no-new-record-in-its-place.md)
- [An edit of a list's entry is not taken for a new entry](edited-list-entry-is-not-doubled.md)
- [Edits on a dropped change are all listed](edits-on-a-dropped-change-are-all-listed.md)
- [Entries above a removed line stand out of order](entries-above-a-removed-line-keep-their-order.md)
- [Entries at the top of a list with a byte-order mark land](entries-at-the-top-of-a-list-with-a-bom-land.md)
- [Entries beside an edited heading read alike everywhere](entries-beside-an-edited-heading-read-alike-everywhere.md)
- [An entry that is signed after its rule was read lands](entry-signed-after-its-rule-was-read-lands.md)
- [An entry lands below a last line that two regions have ended](entry-stays-above-a-last-line-that-two-have-ended.md)
- [A held delete spares others' lines in a file that has been kept](held-delete-spares-lines-of-a-kept-file.md)
- [A keep after an undone decision has wider sides](keep-after-an-undone-decision-has-wider-sides.md)
- [A keep against a keep removes a line that both had](keep-against-a-keep-removes-a-shared-line.md)
- [Keeping all adds no final newline](keep-all-adds-no-final-newline.md)
- [Keeping all doubles no first line after a byte-order mark](keep-all-doubles-no-first-line-after-a-bom.md)
- [Keep-all leaves out a line that its author deleted](keep-all-leaves-a-deleted-line-out.md)
- [Keep-all of a second change removes the line that it deleted](keep-all-of-a-second-change-removes-its-line.md)
- [Keeping all omits a replaced line that was held again](keep-all-omits-a-replaced-line-that-was-held-again.md)
- [Keeping all spares lines that an earlier decision kept](keep-all-spares-lines-that-an-earlier-decision-kept.md)
- [Keep-all takes a held move of many files](keep-all-takes-a-wide-move.md)
- [A keep doubles a moved line that it puts back](keep-doubles-a-moved-line-that-it-puts-back.md)
- [A keep doubles a line that a rival keep had moved](keep-doubles-no-line-that-a-rival-keep-had-moved.md)
- [Keep in a list brings back no undone entry](keep-in-a-list-brings-back-no-undone-entry.md)
- [A keep leaves the changed line of a moved function](keep-leaves-the-changed-line-of-a-move.md)
- [A keep loses no line that was moved from another file](keep-loses-no-line-moved-from-another-file.md)
- [A keep loses no line that changed places with another](keep-loses-no-line-that-changed-places-with-another.md)
- [A keep loses a line that equals one that was moved on](keep-loses-no-line-that-equals-one-moved-on.md)
- [A keep loses no moved line whose text the file has twice](keep-loses-no-moved-line-that-the-file-has-twice.md)
- [Keep removes a rivals line that another file happened to lose](keep-removes-a-rivals-line-that-another-file-happened-to-lose.md)
- [A keep that was seen between an undo's steps loses nothing](keep-seen-between-an-undos-steps-loses-nothing.md)
- [Keep spares a rivals opposite change elsewhere](keep-spares-a-rivals-opposite-change-elsewhere.md)
- [A keep takes an opposite edit of another file for a move](keep-takes-no-opposite-edit-of-another-file-for-a-move.md)
- [Keeping a copy's last land gives its file](keeping-a-copys-last-land-gives-its-file.md)
- [Keeping a displaced undo and redo of a move loses no line](keeping-a-displaced-undo-and-redo-of-a-move-loses-no-line.md)
- [Keeping all doubles no line of a changed block](keeping-all-doubles-no-line-of-a-changed-block.md)
- [Keeping all doubles a line that both sides moved](keeping-all-doubles-no-line-that-both-moved.md)
- [Keeping all doubles no line that was landed again](keeping-all-doubles-no-line-that-was-landed-again.md)
- [Keeping all evicts no file for a directory](keeping-all-evicts-no-file-for-a-directory.md)
- [Keeping all doubles a moved line in silence](keeping-all-names-a-line-that-two-held-edits-moved.md)
- [Keeping all of rival decisions removes nothing](keeping-all-of-rival-decisions-removes-nothing.md)
- [Keeping an edit leaves a rival fork out](keeping-leaves-a-rival-fork-out.md)
- [Keeping spares a line that all sides have](keeping-spares-a-line-that-all-sides-have.md)
- [Keeping an edit spares what was kept before it](keeping-spares-an-earlier-keep.md)
- [Keeping a change spares a delete or move that it never showed](keeping-spares-an-unseen-delete-or-move.md)
- [Keeping a side takes its rival's move back at both ends](keeping-takes-a-move-back-at-both-ends.md)
- [Keeping two removals adds no final newline](keeping-two-removals-adds-no-final-newline.md)
- [A kept change lands no half if a path is taken late](kept-change-lands-no-half-if-a-path-is-taken-late.md)
- [A kept change needs each file's path](kept-change-needs-each-files-path.md)
- [A kept side is whole over a dropped edit](kept-side-is-whole-over-a-dropped-edit.md)
- [A kept side removes a line that stands in another of its stretches](kept-side-removes-a-line-that-has-moved.md)
- [Late entry stays below lines that were removed and restored](late-entry-stays-below-lines-that-were-removed-and-restored.md)
- [A late file follows the first of nine moves, after the ninth is undone](late-file-follows-nine-moves-and-what-came-after.md)
- [A late file follows the first of nine moves](late-file-follows-the-first-of-nine-moves.md)
- [A list entry lands at level 0](level-0-list-entry-lands.md)
- [List entries land when notices overflow](list-entries-land-when-notices-overflow.md)
- [A list entry waits beside a removal that a heal has displaced](list-entry-beside-a-displaced-removal-lands.md)
- [A merge by `old` and `new` doubles a moved line](merge-by-old-and-new-doubles-a-moved-line.md)
- [A merge tool gets no joined lines](merge-tool-gets-no-joined-lines.md)
- [A merge tool puts no markers in the tree](merge-tool-puts-no-markers-in-the-tree.md)
- [Merged file drops no contender that came since](merged-file-drops-no-contender-that-came-since.md)
- [Merged files keep the edits that landed since the look](merged-files-keep-edits-since-the-look.md)
- [`--mine` has a delete or a new file that is in the tree](mine-has-a-delete-in-the-tree.md)
- [An outcome that is read during a decision is consistent](outcome-during-a-decision-is-consistent.md)
- [Quoted conflict markers let no new ones through](quoted-markers-let-no-new-ones-through.md)
- [Quoted rule works or is reported](quoted-rule-works-or-is-reported.md)
- [`resolve --once` tries an overtaken decision again](resolve-once-tries-an-overtaken-decision-again.md)
- [A second keep against one rival spares the first kept line](second-keep-against-one-rival-spares-the-first-kept-line.md)
- [A second keep of a move swaps two other lines](second-keep-of-a-move-swaps-no-lines.md)
- [A second keep spares the first against a removal](second-keep-spares-the-first-against-a-removal.md)
- [`show` names the line above an entry](show-names-the-line-above-an-entry.md)
- [A side that is kept at the third try has all its lines](side-kept-at-the-third-try-has-all-its-lines.md)
- [A side shows a line twice that a merge has moved](side-shows-a-line-once-that-a-merge-has-moved.md)
- [Stopped bot stops its tool](stopped-bot-stops-its-tool.md)
- [A taken change evicts no file that it moves](taken-change-evicts-no-file-that-it-moves.md)
- [A tool doubles no line that rival decisions put in different places](tool-doubles-no-line-that-rival-decisions-ordered.md)
- [A tool is shown the lines that both decisions kept](tool-is-shown-the-lines-that-both-decisions-kept.md)
- [Tool spares a line that was kept again](tool-spares-a-line-that-was-kept-again.md)
- [Two authors who each drop their own edit leave a side](two-drops-leave-a-side.md)
- [An undone decision passes for a rival](undone-decision-passes-for-a-rival.md)
- [Union tool doubles no moved line in silence](union-tool-doubles-no-moved-line-in-silence.md)

### Large text

- [A change that is held in a large file can be decided](a-change-held-in-a-large-file-can-be-decided.md)
- [A conflict that is larger than one frame can be decided](a-conflict-over-one-frame-can-be-decided.md)
- [A kept change keeps its move of a large file](a-kept-change-keeps-its-move-of-a-large-file.md)
- [A large edit that is kept is not called dropped](a-kept-large-edit-is-not-called-dropped.md)
- [A large held edit can be kept](a-large-held-edit-can-be-kept.md)
- [An import takes text of many lines](an-import-takes-text-of-many-lines.md)
- [A large undo at level 0 saves nothing malformed](an-undo-at-level-0-is-well-formed.md)
- [An undo on a hot file is well formed](an-undo-on-a-hot-file-is-well-formed.md)
- [Edits of a large file can be undone](edits-of-a-large-file-can-be-undone.md)
- [Keeping a side removes all the parts of its rival](keeping-removes-all-parts-of-a-rival.md)
- [Nodes name the same authors in a large file](nodes-name-the-same-authors-in-a-large-file.md)
- [Imported text of many lines is searched, or named](text-of-many-lines-is-searched.md)

### Undo

- [A decision and its undo change what later steps do](a-detour-changes-a-later-decision.md)
- [A line that is moved twice is doubled](a-line-that-is-moved-twice-is-doubled.md)
- [A saved undo is not reported as too large](a-saved-undo-is-not-too-large.md)
- [An earlier undo counts whenever it stands](an-earlier-undo-counts-whenever-it-stands.md)
- [An undo on a branch takes another's equal line](an-undo-on-a-branch-takes-anothers-equal-line.md)
- [Any undo moves a directory back](any-undo-moves-a-directory-back.md)
- [An undo by author follows a new file that was held again and moved](author-undo-follows-a-moved-file.md)
- [An undo does not join a binary to text](binary-is-not-joined-to-text.md)
- [A chain that two decisions dropped is held again whole](chain-across-two-drops-is-held-again.md)
- [Chain that is held again puts in no replaced line](chain-that-is-held-again-puts-in-no-replaced-line.md)
- [Copies of different blobs are no twins](copies-of-different-blobs-are-no-twins.md)
- [Decided new file is not held once more](decided-new-file-is-not-held-once-more.md)
- [A delete can be undone after its restore was](delete-is-undone-after-its-restore-was.md)
- [Deleted neighbours come back in their order](deleted-neighbours-return-in-order.md)
- [A deletion is undone after an older client's redo](deletion-is-undone-after-an-older-clients-redo.md)
- [Dropped line stays out after a held undo is kept](dropped-line-stays-out-after-a-held-undo-is-kept.md)
- [A dropped line stays out of a restored file](dropped-line-stays-out-of-a-restored-file.md)
- [A dry run names the conflict that it would open](dry-run-names-the-conflict-it-reopens.md)
- [An edit that is held again is its author's](edit-held-again-is-its-authors.md)
- [An edit is held again when all its decisions are undone](edit-is-held-again-when-all-its-decisions-are-undone.md)
- [An edit is lost when a restore is redone](edit-is-lost-when-a-restore-is-redone.md)
- [A file stays gone while one of its undos stands](file-stays-gone-while-one-undo-stands.md)
- [A file stays while its delete stands undone](file-stays-while-its-delete-stands-undone.md)
- [An undo restores a final newline](final-newline-is-restored.md)
- [A held removal and its undo bring back no undone line](held-removal-and-its-undo-cast-no-vote.md)
- [A held result names the conflict that an undo opened](held-result-names-a-reopened-conflict.md)
- [Keeping all of a held undo leaves none of what it takes back](held-undo-that-is-merged-leaves-no-half.md)
- [Keeping a lost undo spares a line that another decision has kept](keeping-a-lost-undo-spares-a-line-kept-again.md)
- [A key that expires undoes a misdated delete](key-that-expires-undoes-a-misdated-delete.md)
- [Late entry keeps its place in an undone rewrite](late-entry-keeps-its-place-in-an-undone-rewrite.md)
- [A late undo does not double a line](late-undo-does-not-double-a-line.md)
- [At level 0, chains of undone and redone restores still go wrong](level-0-chains-of-restores.md)
- [At level 0 a late undo closes no conflict that another has opened](level-0-late-undo-closes-no-reopened-conflict.md)
- [At level 0, undoing a drop does not displace the winner](level-0-undo-of-a-drop-spares-the-winner.md)
- [An undone line stays out when what displaced its removal is undone](level-0-undone-line-stays-out-after-a-displacement.md)
- [A line returns in order with its old neighbours](line-returns-in-order-past-later-lines.md)
- [A line returns when its rewrite and its kept delete are undone](line-returns-when-its-rewrite-and-its-kept-delete-are-undone.md)
- [A line stays for a second decision that wants it](line-stays-for-a-second-decision.md)
- [A line stays when both its remover and the decision that restored it are undone](line-stays-when-its-remover-is-undone.md)
- [A line that a kept delete removed too stays out](line-that-a-kept-delete-removed-too-stays-out.md)
- [A line that a kept rival removed stays out after 300 edits](line-that-a-kept-rival-removed-stays-out-after-300-edits.md)
- [A line that a kept rival also removed stays out](line-that-a-kept-rival-removed-stays-out.md)
- [Line that a merge removed beside a kept one stays out](line-that-a-merge-removed-beside-a-kept-one-stays-out.md)
- [What a merge removed by itself stays out](line-that-a-merge-removed-stays-out.md)
- [Line that was typed back alone is not doubled](line-that-was-typed-back-alone-is-not-doubled.md)
- [Undoing a held change says that a held line which it removed stays out](line-under-a-held-change-returns.md)
- [Two lines leave the tree after a held undo of a keep](lines-leave-after-a-held-undo-of-a-keep.md)
- [Lines return around a kept block as its writer had them](lines-return-around-a-kept-block.md)
- [A link is not restored with a document's lines](link-is-not-restored-with-a-documents-lines.md)
- [A repeated MCP undo undoes itself](mcp-repeated-undo-since-an-age-does-not-undo-itself.md)
- [A line that is merged from a held delete's change keeps its author](merged-line-of-a-held-undo-keeps-its-author.md)
- [A moved line outlives an older client's undo and redo](moved-line-outlives-an-older-clients-redo.md)
- [A new file that is held again is its author's](new-file-held-again-is-its-authors.md)
- [A new file does not follow a directory move that was undone](new-file-ignores-an-undone-move.md)
- [A new file stays held when its decision is undone twice](new-file-stays-held-when-its-decision-is-undone-twice.md)
- [Undoing the newest edit first keeps the order of lines](newest-first-keeps-the-order.md)
- [An older client's undo of something else is no redo](older-clients-undo-is-no-redo.md)
- [An undo keeps the order of lines where the final newline is missing](order-holds-with-no-final-newline.md)
- [An undo by path follows a file that has moved since](path-undo-follows-a-moved-file.md)
- [A redo that races another passes a list's entry](raced-redo-passes-no-entry.md)
- [Rarer differences after a detour](rarer-differences-after-a-detour.md)
- [A redo loses a line that only stood beside a removed one](redo-loses-no-line-that-only-stood-beside-a-removed-one.md)
- [A redo of a kept change returns only a part](redo-of-a-kept-change-returns-only-a-part.md)
- [A redo that crosses the undo of a decision takes the rival's lines out](redo-that-crosses-a-decisions-undo.md)
- [Redone keep leaves its edit in no conflict](redone-keep-leaves-its-edit-in-no-conflict.md)
- [Redone move into an old directory name lands](redone-move-into-an-old-directory-name-lands.md)
- [A refused undo opens no conflict](refused-undo-opens-no-conflict.md)
- [A repeated undo fails after another command](repeated-undo-after-another-command.md)
- [A repeated undo since an age undoes itself](repeated-undo-since-an-age-does-not-undo-itself.md)
- [A repeated undo skips work of a busy agent](repeated-undo-since-skips-no-work-of-a-busy-agent.md)
- [A restored file has the edits that stand](restored-file-has-the-edits-that-stand.md)
- [Restored lines keep their order beside a decision's](restored-lines-keep-their-order.md)
- [An undo's result names the lines that it removes at a wanted path](result-names-lines-removed-at-a-wanted-path.md)
- [A rewritten line that a merge removed stays out](rewritten-line-that-a-merge-removed-stays-out.md)
- [Rivals that are held again have their own ids](rivals-held-again-have-their-own-ids.md)
- [A rule that is made during an undo leaves a conflict](rule-made-during-an-undo-leaves-no-conflict.md)
- [A second undo leaves out what the first did](second-undo-leaves-out-what-the-first-did.md)
- [A second undo of a restoring decision is not held](second-undo-of-a-restoring-decision-is-not-held.md)
- [A second undo says again that its file is deleted](second-undo-says-that-the-file-is-deleted.md)
- [A second undo spares a later decision](second-undo-spares-a-later-decision.md)
- [A second undo spares a later delete](second-undo-spares-a-later-delete.md)
- [A second undo spares a later move](second-undo-spares-a-later-move.md)
- [A side shows a line once that an undo put back beside an entry](side-shows-a-line-once-that-an-undo-put-back-beside-an-entry.md)
- [A taken path does not stop the undo of a file's lines](taken-old-path-does-not-stop-lines.md)
- [Two large changes are held again as two](two-large-changes-are-held-again-as-two.md)
- [Two wrong answers of an undo](two-wrong-answers-of-an-undo.md)
- [Text that was typed back is not doubled](typed-back-lines-are-not-doubled.md)
- [An undo brings back an undone line that was moved](undo-brings-back-no-undone-line-that-was-moved.md)
- [An undo brings back the file that a kept one replaced](undo-brings-back-the-file-that-a-kept-one-replaced.md)
- [Undo by author leaves no half of a change](undo-by-author-leaves-no-half-of-a-change.md)
- [An undo counts in the files that it left alone](undo-counts-in-files-that-it-left-alone.md)
- [An undo drops a new file that is held again](undo-drops-a-new-file-that-is-held-again.md)
- [An undo drops the copy of an edit that waited](undo-drops-the-copy-of-an-edit-that-waited.md)
- [Undoing an edit drops the copy that an earlier undo holds](undo-drops-the-copy-that-was-held-again.md)
- [An undo fits beside 64 labels](undo-fits-beside-64-labels.md)
- [An undo follows a change that is held again](undo-follows-a-change-that-is-held-again.md)
- [Undo is right in nine more stories of five to twenty steps](undo-in-stories-of-five-to-twenty-steps.md)
- [An undo knows every copy that was held again and kept](undo-knows-every-copy-that-was-kept.md)
- [An undo leaves a final newline alone](undo-leaves-a-final-newline-alone.md)
- [An undo makes no link of a document after two changes of type](undo-makes-no-link-after-two-retypings.md)
- [The undo of a branch's move takes an earlier file along](undo-of-a-branchs-move-spares-an-earlier-file.md)
- [The undo of a join gives the path back to the file that had it](undo-of-a-join-gives-the-path-back-to-its-holder.md)
- [The undo of an edit that was kept in a joined file leaves its removal](undo-of-a-joined-files-kept-edit-restores-its-removal.md)
- [The undo of a kept edit leaves out a line within its rival's block](undo-of-a-kept-edit-restores-a-line-within-its-rivals.md)
- [Undoing a line does not delete its file](undo-of-a-line-leaves-an-empty-file.md)
- [The undo of a misdated move leaves a newer file behind](undo-of-a-misdated-move-once-its-date-has-passed.md)
- [The undo of a move takes a new file back after a clock's step](undo-of-a-move-after-a-clocks-step.md)
- [Undo of a move leaves no file behind unnoticed](undo-of-a-move-leaves-no-file-behind-unnoticed.md)
- [The undo of a move takes along a file that raced it](undo-of-a-move-spares-a-file-that-raced-it.md)
- [The undo of a moved block swaps its lines](undo-of-a-moved-block-keeps-its-order.md)
- [Undoing a file that won a path brings back the one that lost it](undo-of-a-paths-winner-is-not-silent.md)
- [Undoing a file that was kept at a raced path brings back the other](undo-of-a-raced-paths-winner-brings-back-the-loser.md)
- [The undo of a redone move takes an earlier file along](undo-of-a-redone-move-spares-an-earlier-file.md)
- [Undoing a restore spares others' lines, whatever the clocks say](undo-of-a-restore-spares-others-lines.md)
- [The undo of a restore splits changes that land at that moment](undo-of-a-restore-splits-changes.md)
- [Undoing a side that was kept at the second try restores its rival](undo-of-a-side-kept-at-second-try-restores-its-rival.md)
- [The undo of an append moves a line that a decision put back](undo-of-an-append-moves-no-line-that-a-decision-put-back.md)
- [The undo of an undo is exact](undo-of-an-undo-is-exact.md)
- [Undoing an undo restores a link](undo-of-undo-restores-a-link.md)
- [An undo sees what left no mark at its lines](undo-sees-the-latest-edits.md)
- [An undo spares a line that was kept 300 edits ago](undo-spares-a-line-kept-300-edits-ago.md)
- [An undo spares a line that a later decision kept](undo-spares-a-line-that-a-later-decision-kept.md)
- [An undo traces only the undos that left a mark](undo-traces-only-undos-that-left-a-mark.md)
- [Undo works once old clients are refused](undo-works-once-old-clients-are-refused.md)
- [Undoing a drop holds a chain of edits again as a chain](undone-drop-keeps-a-chain.md)
- [Undoing a late decision that was kept says what stays](undone-late-decision-gives-back-its-drop.md)
- [An undone line stays out after a conflict over the delete](undone-line-stays-out-after-a-conflict-over-the-delete.md)
- [Undone line stays out when a keep restores its file](undone-line-stays-out-when-a-keep-restores-its-file.md)
- [Lines that were undone stay out](undone-lines-stay-out.md)
- [Undone removal returns after a keep was undone](undone-removal-returns-after-a-keep-was-undone.md)
- [An undone removal stays undone when its keep is redone](undone-removal-stays-undone-when-its-keep-is-redone.md)
- [Undone work of a merged branch stays undone](undone-work-of-a-merged-branch-stays-undone.md)
- [Undos had no place, or no record, in some files](undos-list-no-targets-in-a-kept-new-file.md)
- [Undos out of order split a held change](undos-out-of-order-split-a-held-change.md)
- [Undoing a drop holds the work on a new file again](work-on-a-new-file-is-held-again.md)

### Clients

- [A change in flight is left to its own program](a-change-in-flight-is-left-to-its-program.md)
- [A diff has a deleted file before the one that took its path](a-deleted-file-comes-before-its-successor.md)
- [A dropped change is not reported as in the tree](a-dropped-change-is-held.md)
- [A dry run sees a taken path and a moved directory](a-dry-run-sees-taken-paths.md)
- [A failed command names what it has landed](a-failure-names-what-it-landed.md)
- [A file's token is not newer than its text](a-files-token-is-not-newer-than-its-text.md)
- [A merge against a delete reverts nothing that was never shown](a-merge-against-a-delete-spares-unseen-lines.md)
- [A move is not lost beside a write](a-move-is-not-lost-beside-a-write.md)
- [An asynchronous watch delivers however often it is polled](a-polled-watch-delivers.md)
- [An error repeats most of a proxy's password](a-proxys-password-becomes-a-host.md)
- [Renaming a word finds it beside any punctuation](a-rename-finds-every-word.md)
- [A repeat is answered after other calls have confirmed it](a-repeat-is-answered-after-other-calls.md)
- [A stranger at one address does not stop a client](a-stranger-at-one-address.md)
- [An edit of a file that waits for its path is held](an-edit-of-a-file-without-a-path-is-held.md)
- [An MCP merge garbles no byte of a held edit](an-mcp-merge-garbles-no-held-byte.md)
- [An unconfirmed request does not answer a different one](an-old-request-does-not-answer-a-new-one.md)
- [An outcome that could not be read is not called landed](an-unknown-outcome-is-not-landed.md)
- [A branch that is read at a tag lands nothing on main](branch-read-at-a-tag-lands-nothing-on-main.md)
- [Building on a change keeps the bytes of a large file](building-on-a-large-file.md)
- [Work on a branch keeps its order, and lists what it left](change-built-on-a-signed-one-lands-on-a-branch.md)
- [Clients leave a process that has been replaced](clients-leave-a-replaced-process.md)
- [A condition on a removed path is called a pattern](condition-on-a-removed-path-with-brackets-is-unsaved.md)
- [A condition with an absolute path guards nothing](condition-with-an-absolute-path-is-kept-or-refused.md)
- [Conflicts by a file's id list a former file's](conflicts-by-a-files-id-leave-out-a-former-files.md)
- [A dropped new file is not called landed](dropped-new-file-is-not-called-landed.md)
- [A dropped change to many files is not called landed](dropped-wide-change-is-not-called-landed.md)
- [An edit that is reworded at a moved place is not called dropped](edit-reworded-at-a-moved-place-is-not-called-dropped.md)
- [An edit that a merge left out is not called landed](edit-that-a-merge-left-out-is-not-called-landed.md)
- [Two equal changes in one millisecond are two](equal-changes-have-different-ids.md)
- [A draft's `foreseen` is true of its operations](foreseen-is-of-the-drafted-operations.md)
- [Forked workers make different keys](forked-workers-make-different-keys.md)
- [A held edit that is sent again displaces nothing](held-edit-that-is-sent-again-displaces-nothing.md)
- [An HTTP append keeps CRLF](http-append-keeps-crlf.md)
- [An HTTP batch tells which change was saved](http-batch-tells-which-change-was-saved.md)
- [An entry in a list holds no change that is drafted over HTTP](http-list-entry-holds-nothing.md)
- [HTTP's log ignores no `file`](http-log-of-a-file-id-has-only-that-file.md)
- [HTTP's pages at a release line's tag stay on that line](http-pages-at-a-release-tag-stay-on-its-line.md)
- [A read at a release tag overwrites lines of main](http-read-at-a-release-tag-overwrites-nothing-on-main.md)
- [HTTP takes a file's id for any path](http-takes-a-files-id-for-any-path.md)
- [An undo of no paths takes nothing back by HTTP](http-undo-of-no-paths-takes-nothing-back.md)
- [A land of a shared client is saved once](land-of-a-shared-client-is-saved-once.md)
- [A land that was saved is not called refused by its proxy](land-that-was-saved-is-not-called-refused-by-its-proxy.md)
- [A left-out line is called merged beside equal neighbours](left-out-line-is-called-dropped-beside-equal-neighbours.md)
- [The log lists a resent edit before those built on it](log-lists-a-resent-edit-before-those-built-on-it.md)
- [MCP does not book a change to another conversation's version](mcp-books-a-change-to-its-own-reader.md)
- [MCP calls that are sent together keep their order](mcp-calls-sent-together-keep-their-order.md)
- [Cancelled and unconfirmed MCP calls are heeded on a branch](mcp-cancelled-branch-call-does-nothing.md)
- [MCP does not merge an edit into an equal one that it never showed](mcp-counts-equal-edits-twice.md)
- [An MCP decision drops the unshown end of a long line](mcp-decide-drops-no-unshown-end-of-a-long-line.md)
- [An MCP decision drops only what was shown](mcp-decides-only-what-it-showed.md)
- [An MCP decision does not keep a line that its content leaves out](mcp-decides-with-the-given-content.md)
- [An MCP delete after a switch does not take its version](mcp-delete-after-a-switch-takes-its-version.md)
- [An MCP edit on a branch cannot be retried](mcp-edit-on-a-branch-can-be-retried.md)
- [An MCP edit splits a character of Shift-JIS](mcp-edit-splits-no-character-of-shift-jis.md)
- [MCP took Latin-1 for GBK, and refused an edit after an umlaut](mcp-edits-a-word-after-an-umlaut-in-latin-1.md)
- [MCP does not edit another record after an unseen swap](mcp-edits-the-record-that-was-shown.md)
- [MCP keeps a deletion at the edge of a page](mcp-keeps-a-deletion-at-a-pages-edge.md)
- [MCP keeps encodings in decisions and renames](mcp-keeps-encodings.md)
- [MCP notes a cancellation before the next call](mcp-notes-cancellations-in-order.md)
- [Pages of conflicts skip none that are open](mcp-pages-of-conflicts.md)
- [Pages of paths go on after any name](mcp-pages-of-paths.md)
- [After a search, the repeat of a cancelled edit applied twice](mcp-repeat-after-a-search-applies-once.md)
- [A single MCP edit splits a character of Shift-JIS](mcp-single-edit-splits-no-character-of-shift-jis.md)
- [MCP tells a new call from the repeat of a cancelled one](mcp-tells-a-new-call-from-a-repeat.md)
- [MCP's answers leave out no news, and name what is wrong](mcp-wait-tells-all-its-news.md)
- [MCP's rename of a word names no longer word as missed](mcp-word-rename-names-no-longer-word.md)
- [An MCP write after a switch removes an unseen line](mcp-write-after-a-switch-spares-an-unseen-line.md)
- [An MCP write after a followed move replaces another file](mcp-write-after-an-edit-that-followed-a-move-spares-another-file.md)
- [An MCP `write` after a move of its directory makes a new file](mcp-write-after-moving-a-directory.md)
- [MCP advised a write that it refused again](mcp-write-again-puts-a-deleted-file-back.md)
- [An MCP `write` does not follow a move unasked](mcp-write-at-a-path-that-a-file-has-left.md)
- [An MCP write undoes an unseen final newline](mcp-write-spares-an-unseen-final-newline.md)
- [An MCP write removes an unseen line of a file with no final newline](mcp-write-spares-an-unseen-line-without-a-final-newline.md)
- [An MCP write replaces another file at its path](mcp-write-spares-another-file-at-its-path.md)
- [A write of a deleted file was said to leave everything as it is](mcp-write-that-differs-from-the-tree-is-not-called-idle.md)
- [MCP conversations do not erase each other's writes](mcp-writes-do-not-erase-each-other.md)
- [One bare newline does not change how MCP edits a CRLF file](one-bare-newline-in-a-crlf-file.md)
- [`/v1/outcome` answers at the cut that it is given](outcome-at-a-cut.md)
- [A pick takes an edit that was sent twice](pick-takes-an-edit-that-was-sent-twice.md)
- [A refused land with `each_file` saves nothing](refused-each-file-land-saves-nothing.md)
- [A refused submit is not given a namesake's merge](refused-submit-is-not-given-a-namesakes-merge.md)
- [A removal that is merged at a moved place is not called dropped](removal-merged-at-a-moved-place-is-not-called-dropped.md)
- [A repeat fails after a fault that follows the acknowledgement](repeat-succeeds-after-a-fault-that-follows-the-acknowledgement.md)
- [A repeat is told from a new request with the same words](repeated-protect-applies-once.md)
- [A repeated submit succeeds although work has raced its merge](repeated-submit-succeeds-although-work-has-raced-its-merge.md)
- [A repeated tag met its own first try](repeated-tag-met-its-own-first-try.md)
- [A repeated tag named an old cut](repeated-tag-named-an-old-cut.md)
- [Replacing everywhere lists only the places that it missed](replace-everywhere-lists-only-misses.md)
- [A resent decision that is stale saves nothing](resent-decision-that-is-stale-saves-nothing.md)
- [`resolve --once` finishes behind a closed pipe](resolve-finishes-behind-a-closed-pipe.md)
- [A search names text in UTF-16](search-finds-or-names-text-in-utf-16.md)
- [A search passes over some text in UTF-16](search-names-all-text-in-utf-16.md)
- [Every interface refuses the secrets that a working copy does](secrets-in-every-interface.md)
- [A small change is made again as often as a large one](small-change-is-remade-24-times.md)
- [A submit that is refused for good is not merged later](submit-that-is-refused-for-good-is-not-merged-later.md)
- [An argument that cannot be honoured is refused](undo-of-no-paths-takes-back-nothing.md)
- [An undo that a full disk lost was called kept](undo-that-a-full-disk-lost-is-not-called-kept.md)
- [A look at one directory shows no move of another](unrelated-look-leaves-no-new-file-behind.md)
- [A wait keeps to its timeouts](wait-keeps-to-its-timeout.md)
- [A watch by a file's id tells of a rival for its path](watch-by-a-files-id-tells-of-a-rival-for-its-path.md)
- [The web page names what its decision left](web-page-names-a-line-that-its-decision-leaves-twice.md)
- [What the last record showed](what-the-last-record-showed.md)

### Crashes and limits

- [A conflict beside much later text can be read](a-conflict-beside-much-text-can-be-read.md)
- [A file could have two locks](a-file-had-two-locks.md)
- [A hot file's conflict fits the client's memory](a-hot-conflict-fits-the-clients-memory.md)
- [A hot file's conflict fits the node's memory](a-hot-conflict-fits-the-nodes-memory.md)
- [A slow reader does not call the stash damaged](a-slow-reader-does-not-call-the-stash-damaged.md)
- [A steady load falls behind by itself](a-steady-load-keeps-its-cost.md)
- [A node of 1 GiB aborts with half of that free](arenas-keep-a-small-nodes-addresses.md)
- [Edits that multiply lines are refused](backup-with-many-copies-restores.md)
- [A bad rule stops no node](bad-rule-stops-no-node.md)
- [Downloads that have begun finish](begun-downloads-finish.md)
- [A branch says if it adds too many files for one merge](branch-that-adds-very-many-files-can-be-submitted.md)
- [A busy cluster keeps its rate when its disks turn slow](busy-cluster-keeps-its-rate-when-its-disks-turn-slow.md)
- [A claim's receipt proves no parent](claim-receipt-proves-no-parent.md)
- [Connections leave files for the disk](connections-leave-files-for-the-disk.md)
- [A copy of one of two blobs gives that blob](copy-of-one-of-two-blobs-gives-that-blob.md)
- [A crafted bundle is refused quickly](crafted-bundle-is-refused-quickly.md)
- [A crowded file keeps its pace](crowded-file-keeps-its-pace.md)
- [Deep paths stop no node](deep-paths-stop-no-node.md)
- [A directory that was once a file keeps its pace](directory-that-was-once-a-file-keeps-its-pace.md)
- [A directory's conflicts at a tag keep their pace after a restart](directorys-conflicts-at-a-tag-keep-their-pace-after-a-restart.md)
- [An edit of a note reads alike everywhere](edit-of-a-note-reads-alike-everywhere.md)
- [A false blob stops only its file](false-blob-stops-only-its-file.md)
- [A full log disk stops no node](full-log-disk-stops-no-node.md)
- [HTTP deletes a file of many short lines](http-deletes-a-file-of-many-short-lines.md)
- [HTTP drafts of deep paths stop no node](http-drafts-of-deep-paths-stop-no-node.md)
- [HTTP drafts of many lines stop no node](http-drafts-of-many-lines-stop-no-node.md)
- [The HTTP log of long messages fits in memory](http-log-of-long-messages-fits-in-memory.md)
- [HTTP readers of a large branch fit in memory](http-readers-of-a-large-branch-fit-in-memory.md)
- [HTTP splices of a long generated file abort a node](http-splices-of-a-long-generated-file.md)
- [An undo or a pick by HTTP fits in memory](http-undo-and-pick-fit-in-memory.md)
- [An undo by HTTP counts the operations that it reads](http-undo-counts-the-operations-it-reads.md)
- [An idle node takes a large post](idle-node-takes-a-large-post.md)
- [An import of a large tree stops no node](import-of-a-large-tree-stops-no-node.md)
- [Inputs near the limits stop no node](inputs-near-the-limits-stop-no-node.md)
- [Keys with many paths stop no node](keys-with-many-paths-stop-no-node.md)
- [A large `.gitattributes` is read in part](large-gitattributes-is-read-in-part.md)
- [A late pack costs only the conflicts that it has won](late-pack-costs-only-the-conflicts-that-it-has-won.md)
- [The log works after wide changes](log-works-after-wide-changes.md)
- [A long author name is refused](long-author-name-is-refused.md)
- [A long chain of held edits is no quick read](long-chain-is-no-quick-read.md)
- [Many JSON values stop no process](many-json-values-stop-no-process.md)
- [Many tests of one branch break no list](many-tests-of-one-branch-break-no-list.md)
- [A merge into a file of many lines stops no node](merge-into-a-file-of-many-lines-stops-no-node.md)
- [The merge of a wide branch stops no node](merge-of-a-wide-branch-stops-no-node.md)
- [A merge of many changes to one file lands](merge-of-many-changes-to-one-file-lands.md)
- [A merge that only moves a large directory lands](merge-that-only-moves-a-large-directory-lands.md)
- [A node with an unread log stops on SIGTERM](node-with-an-unread-log-stops-on-sigterm.md)
- [An odd claim breaks no list](odd-claim-breaks-no-list.md)
- [An edit of an older format across a seam reads alike everywhere](older-format-edit-across-a-seam-reads-alike-everywhere.md)
- [An image that differs from its track stops no node](older-format-edit-across-a-seam-stops-no-node.md)
- [One fleet's searches keep no other sponsor out](one-fleets-searches-keep-no-other-sponsor-out.md)
- [An overload starves no region](overload-of-a-fleet-starves-no-region.md)
- [A read of copied text stops no node](read-of-copied-text-stops-no-node.md)
- [Readers of large files fit in memory](readers-of-large-files-fit-in-memory.md)
- [Readers of one large file fit in memory](readers-of-one-large-file-fit-in-memory.md)
- [A regenerated file stops no node](regenerated-file-stops-no-node.md)
- [The repeat of a landed edit is not too large](repeat-of-a-landed-edit-is-not-too-large.md)
- [Repeated directory moves are refused](repeated-directory-moves-are-refused.md)
- [Saving a crowded file stops no other](saving-a-crowded-file-stops-no-other.md)
- [Second copies have one budget](second-copies-have-one-budget.md)
- [Several crowded files keep their pace](several-crowded-files-keep-their-pace.md)
- [A slow download finishes](slow-download-finishes.md)
- [A small node serves binaries](small-node-serves-binaries.md)
- [Stored copies replay in little memory](stored-copies-replay-in-little-memory.md)
- [A text of blank lines stops no node](text-of-blank-lines-stops-no-node.md)
- [Unread answers fit in memory](unread-http-answers-fit-in-memory.md)
- [A log that nobody reads stops no node](unread-log-stops-no-node.md)

### Keys

- [A key file that was saved another way landed](a-key-file-saved-another-way.md)
- [Any key can displace old work by saying that it has just checked](a-key-says-that-it-has-checked.md)
- [An agent cannot take a colleague's name](agent-cannot-take-a-colleagues-name.md)
- [A branch's test cannot sign as its queue](branchs-test-cannot-sign-as-its-queue.md)
- [A change applies once across a renewal](change-applies-once-across-a-renewal.md)
- [A claim is not published and voided in one call](claim-is-not-published-and-voided-at-once.md)
- [A step of a client's clock expires no key](clients-clock-step-expires-no-key.md)
- [A clock's step does not change which keys work](clock-step-does-not-change-expiry.md)
- [Clocks are compared while a region is down](clocks-are-compared-while-a-region-is-down.md)
- [A cluster recovers from the revocation of its nodes' key](cluster-recovers-from-its-revoked-key.md)
- [A copy lands after a renewal while a node is down](copy-lands-after-a-renewal-while-a-node-is-down.md)
- [A cut-off node does not call a renewed key expired](cut-off-node-does-not-call-a-renewed-key-expired.md)
- [A draft with a decision lands no key file](draft-with-a-decision-lands-no-key-file.md)
- [An edit that a new rule had refused for good landed later](edit-that-a-rule-refused-never-lands.md)
- [Every change is in the log](every-change-is-in-the-log.md)
- [An import from a restored copy can be mended](import-from-a-copy-spares-the-nodes-key.md)
- [An import leaves the old cluster's key out](import-leaves-the-old-clusters-key-out.md)
- [Keeping a last land keeps those before a renewal](keeping-a-last-land-keeps-those-before-a-renewal.md)
- [A limited key blocks no branch that has moved its file](key-for-paths-blocks-no-branch-that-moved-its-file.md)
- [A key keeps to its paths on a release line](key-for-paths-keeps-to-them-on-a-release-line.md)
- [A key's note on a branch leads nowhere outside its paths](key-for-paths-leads-no-note-out-of-them.md)
- [A key settles no edit outside its paths](key-for-paths-settles-no-edit-outside-them.md)
- [A key for paths takes no undo off a branch](key-for-paths-takes-no-undo-off-a-branch.md)
- [A land applies once across a renewal in a cut](land-applies-once-across-a-renewal-in-a-cut.md)
- [A limited key cannot drop a move into its paths](limited-key-cannot-drop-a-move-in.md)
- [A limited key cannot evict a file above its path](limited-key-cannot-evict-a-file-above.md)
- [A limited key cannot publish after a move out of its paths](limited-key-cannot-publish-after-a-move-out.md)
- [MCP follows a widened key](mcp-follows-a-widened-key.md)
- [MCP works for a person who keeps to branches](mcp-works-for-a-person-who-keeps-to-branches.md)
- [The move of a new file blames no earlier editor](move-of-a-new-file-blames-no-earlier-editor.md)
- [A move on a branch blames no earlier author](move-on-a-branch-blames-no-earlier-author.md)
- [A key that is granted again is widened, or the grant is refused](narrowed-key-is-narrowed-or-refused.md)
- [A new key that was never sent cannot be made again](new-key-that-was-never-sent-can-be-repeated.md)
- [A node that starts first does not serve its wrong clock](node-that-starts-first-does-not-serve-its-wrong-clock.md)
- [One of two equal tags wins](one-of-two-equal-tags-wins.md)
- [One tag wins while a node is down](one-tag-wins-while-a-node-is-down.md)
- [A packed key file lands, and a decoded password is recorded](packed-key-and-decoded-password.md)
- [A program lands no plain secret](program-lands-no-plain-secret-that-no-rule-hides.md)
- [A refused write does not land after a renewal](refused-write-does-not-land-after-a-renewal.md)
- [A refused write does not land while a node is silent](refused-write-does-not-land-while-a-node-is-silent.md)
- [A key calls a stale change just remade, and displaces old work](remade-change-displaces-old-work.md)
- [A renewed agent stops with its sponsor](renewed-agent-stops-with-its-sponsor.md)
- [A renewed key is told it expired while a region is lost](renewed-key-is-told-it-expired-while-a-region-is-lost.md)
- [A renewed key keeps its conflicts](renewed-key-keeps-its-conflicts.md)
- [A renewed key sends its unconfirmed commands](renewed-key-sends-its-unconfirmed-undo.md)
- [A renewed person keeps MCP and her agents](renewed-person-keeps-mcp-and-agents.md)
- [An expired key hides a land that was saved](resent-land-is-confirmed-after-its-key-expires.md)
- [A node that restarts beside a dead one keeps the cluster's time](restart-beside-a-dead-node-keeps-the-clusters-time.md)
- [Revoking a name in a partition leaves its newer key](revoke-by-name-in-a-cut-is-no-success.md)
- [Revoking a sponsor's agents in a cut is no success](revoke-sponsor-in-a-cut-is-no-success.md)
- [A sponsor is a person](revoke-sponsor-stops-an-agents-workers.md)
- [Revoking a sponsor's agents passes over expired ones](revoking-a-sponsors-agents-passes-over-expired-ones.md)
- [Revoking the founder stops no edit](revoking-the-founder-stops-no-edit.md)
- [A running client sees its renewal](running-client-sees-its-renewal.md)
- [A running MCP server follows a renewal](running-mcp-follows-a-renewal.md)
- [A running queue follows a renewal](running-queue-follows-a-renewal.md)
- [A write is not refused for good while it can still land](send-is-not-refused-before-a-renewal-in-a-cut.md)
- [A client that signs and sends sees its renewal](signing-client-sees-its-renewal.md)
- [A sponsor cannot renew an agent that her lead has granted](sponsor-renews-her-leads-agent.md)
- [A tag is saved with its cut](tag-is-saved-with-its-cut.md)
- [A widened key keeps its conflicts](widened-key-keeps-its-conflicts.md)
- [A widened key publishes its unconfirmed land](widened-key-publishes-its-unconfirmed-land.md)
- [The wrong clocks of one region are noticed](wrong-clocks-of-one-region-are-noticed.md)

### Backups

- [A kept file follows a move after an import of a backup](a-kept-file-follows-a-move-after-an-import.md)
- [A node acknowledged writes to files that had no name](a-sync-counts-only-under-its-name.md)
- [`accept-loss` dropped a rule that only another release knew](accept-loss-asks-every-release.md)
- [Accepting a loss spares packs that have turned up](accept-loss-spares-found-packs.md)
- [Accepting a loss spares later sound work](accept-loss-spares-later-sound-work.md)
- [Adding nodes keeps the settings of the others](add-keeps-the-data-setting.md)
- [The advice for an old copy undoes no rescued work](advice-for-an-old-copy-undoes-no-rescued-work.md)
- [The authority and the layout are enough](authority-and-layout-are-enough.md)
- [A backup brings back a revoked agent's lost work](backup-brings-back-a-revoked-agents-lost-work.md)
- [Empty seats vouch for nothing before they have heard their copies](backup-is-whole-while-a-region-copies-back.md)
- [Backups work after a loss that halved a merge](backup-works-after-a-loss-that-halved-a-merge.md)
- [Backups work when the disk fills during a merge](backup-works-when-the-disk-fills-during-a-merge.md)
- [A branch's conflict can be kept after an import](branch-conflict-can-be-kept-after-an-import.md)
- [A client of 0.4 is told to upgrade](client-of-0.4-is-told-to-upgrade.md)
- [A working copy takes a held merge for merged](copy-keeps-the-files-of-a-merge-that-was-held-and-dropped.md)
- [A working copy recovers after an old disk](copy-recovers-after-an-old-disk.md)
- [A damaged pack does not stop the start](damaged-pack-does-not-stop-the-start.md)
- [The directory works after snapshots](directory-works-after-snapshots.md)
- [An upgrade or a step back changed which disks last](disks-keep-their-standing-across-releases.md)
- [An empty disk starts after accepted damage](empty-disk-starts-after-accepted-damage.md)
- [Seats that started before their volumes were a new cluster](empty-disks-are-no-new-cluster.md)
- [An export after a loss keeps work that Git has merged](export-after-a-loss-keeps-work-that-git-has-merged.md)
- [An export after a loss takes no work out of Git](export-after-a-loss-takes-no-work-out-of-git.md)
- [An export at a leaf spares the backup](export-at-a-leaf-spares-the-backup.md)
- [An export follows a link](export-follows-a-link.md)
- [An export goes on after recovered work is edited](export-goes-on-after-recovered-work-is-edited.md)
- [An export replaces no other file](export-replaces-no-other-file.md)
- [A lost pack stops exports](export-with-lost-packs-spares-the-backup.md)
- [A file that 0.3 held for a move follows when it is kept](file-that-0.3-held-for-a-move-follows-when-kept.md)
- [A forced replace needs a node](forced-replace-needs-a-node.md)
- [A forced replace reaches the last seat](forced-replace-reaches-the-last-seat.md)
- [A Git import after a rescue holds clashes](git-import-after-a-rescue-holds-clashes.md)
- [A tag that is given up frees its name](given-up-tag-frees-its-name.md)
- [Health is bad when nothing can be saved](health-is-bad-when-nothing-saves.md)
- [An import splits no change](import-after-a-loss-splits-a-change.md)
- [An import brings a person's revocation](import-brings-a-persons-revocation.md)
- [An import brings many revocations](import-brings-many-revocations.md)
- [An import by a person spoils nothing](import-by-a-person-spoils-nothing.md)
- [An import does not decide lists again](import-does-not-decide-lists-again.md)
- [An import ends no rule of the cluster](import-ends-no-rule-of-the-cluster.md)
- [An import and a rescue keep the ends of packs](import-keeps-the-ends-of-packs.md)
- [An import keeps the order of two nodes' work](import-keeps-the-order-of-two-nodes-work.md)
- [A backup that was imported over a snapshot left landed changes held](import-lands-what-a-snapshot-voided.md)
- [An import leaves no Void for later](import-leaves-no-void-for-later.md)
- [An import obeys a rule that an earlier import brought](import-obeys-a-rule-that-an-earlier-import-brought.md)
- [An import of a copy's backup keeps its tags](import-of-a-copys-backup-keeps-its-tags.md)
- [An import passes a key that was granted again](import-passes-a-key-that-was-granted-again.md)
- [An import passes a raise of the level](import-passes-a-raise-of-the-level.md)
- [An import passes a raise that was made under load](import-passes-a-raise-under-load.md)
- [An import passes a sponsor's prompt revocation](import-passes-a-sponsors-prompt-revocation.md)
- [An import passes the old cluster's holds](import-passes-the-old-clusters-hold.md)
- [An import that is resumed elsewhere stops at its own rule](import-resumed-on-another-machine-passes-its-own-rule.md)
- [An import that a rule stops splits no change](import-stopped-by-a-rule-splits-no-change.md)
- [An import stops at a revoked key that was renewed](import-stops-at-a-revoked-key-that-was-renewed.md)
- [An interrupted import passes its own rule](interrupted-import-passes-its-own-rule.md)
- [A kept file follows an older move after an import](kept-file-follows-an-older-move-after-an-import.md)
- [A change from before a loss lands or is refused](key-lands-after-an-undo-during-a-loss.md)
- [A landed change waits for its rescue](landed-change-waits-for-its-rescue.md)
- [A late disk spoils no token](late-disk-spoils-no-token.md)
- [Mounting two late volumes hid what their seats had saved](late-volumes-lose-no-write.md)
- [A later admin can accept a loss](later-admin-can-accept-a-loss.md)
- [A later admin can take over a rescue](later-admin-can-take-over-a-rescue.md)
- [A leaf writes after a loss is accepted](leaf-writes-after-accept-loss.md)
- [A lone node misses its newest log](lone-node-misses-its-newest-log.md)
- [A lost rule is made again](lost-rule-is-told-or-kept.md)
- [`accept-loss` missed a lost rule that only a leaf knew](lost-rule-that-one-node-knows-is-made-again.md)
- [A merge that an import holds is not called merged](merge-that-an-import-holds-is-not-called-merged.md)
- [Merged work can be undone after an import](merged-work-can-be-undone-after-an-import.md)
- [Seats on mount points voided changes, and called old answers complete](mount-points-speak-for-no-volume.md)
- [New parent directories are synced](new-parent-directories-are-synced.md)
- [No work is taken under a damage alarm](no-work-is-taken-under-a-damage-alarm.md)
- [Seats on snapshots voided changes that their copies had published](old-disks-void-no-landed-change.md)
- [A mark that the folder could not record founded a group again](only-the-newest-mark-counts.md)
- [A release line's work outlives its tag](release-line-can-be-read-after-a-rescue.md)
- [A rescue that was finished after `--reopen` left a rule twice](reopening-doubles-no-rule.md)
- [A repaired pack raises an alarm](repaired-pack-raises-an-alarm.md)
- [A repeated import keeps landed changes](repeated-import-keeps-landed-changes.md)
- [A repeated import revokes the other cluster's key](repeated-import-revokes-the-other-clusters-key.md)
- [A seat can be replaced after another has restarted](replace-works-after-a-restart.md)
- [A replaced machine returns, and vouches for its old disk](replaced-machine-that-returns.md)
- [A replaced node drops the old machine's monitor](replaced-node-drops-the-old-machines-monitor.md)
- [A rescue holds no change that clashes with nothing](rescue-holds-no-change-that-clashes-with-nothing.md)
- [A rescue is whole beside a cut-off node](rescue-is-whole-beside-a-cut-off-node.md)
- [A rescue keeps a void](rescue-keeps-a-void.md)
- [A rescue keeps the work after a held edit](rescue-keeps-work-after-a-held-edit.md)
- [A rescue keeps later work when an upgrade's grant is lost](rescue-keeps-work-when-an-upgrades-grant-is-lost.md)
- [A rescue leaves an admin](rescue-leaves-an-admin.md)
- [A rescue passes the revocation of a lost agent](rescue-passes-the-revocation-of-a-lost-agent.md)
- [A rescue splits no change that reuses a path](rescue-splits-no-change-that-reuses-a-path.md)
- [A restore and an import keep a change that was landing](restore-and-import-keep-a-landing-change.md)
- [A restore decides no old conflict](restore-decides-no-old-conflict.md)
- [A restored cluster misses its data](restored-cluster-misses-its-data.md)
- [`sync --restored` says that the cluster lacks work which it has](restored-copy-is-told-that-work-is-lacking.md)
- [A restore never served if its data was moved onto a marked disk](restored-group-has-begun.md)
- [A revoked admin stays out during a rescue](revoked-admin-stays-out-during-a-rescue.md)
- [A revoked key stays out during a rescue](revoked-key-stays-out-during-a-rescue.md)
- [A rule that is made again is named, and replaces the old](rule-made-again-is-named-and-replaces-the-old.md)
- [An edit that is saved again keeps its hold](saved-again-edit-keeps-its-hold.md)
- [A saved land is not refused during an upgrade](saved-land-is-not-refused-during-an-upgrade.md)
- [A second loss is accepted](second-loss-is-accepted.md)
- [A slow export spares a newer backup](slow-export-spares-a-newer-backup.md)
- [A starting node takes a mark](starting-node-takes-a-mark.md)
- [A stopped import keeps revocations](stopped-import-keeps-revocations.md)
- [An import that stops splits no change](stopped-import-splits-no-change.md)
- [Surviving work is backed up after a loss](surviving-work-is-backed-up-after-a-loss.md)
- [After `sync --restored`, a kept land blocked its copy for good](sync-restored-gets-past-a-land-whose-uploads-are-lost.md)
- [Following a restore keeps an unconfirmed land](sync-restored-keeps-an-unconfirmed-land.md)
- [`sync --restored` sends a kept undo](sync-restored-sends-a-kept-undo.md)
- [`sync --restored` leaves an unconfirmed tag behind](sync-restored-sends-an-unconfirmed-tag.md)
- [A tag that a rescue spoils is listed](tag-that-a-rescue-spoils-is-listed.md)
- [A rescue lists the packs that it cannot read](unreadable-packs-are-listed.md)
- [The steps for an upgrade and for a loss name what was under way](upgrade-and-loss-steps-name-running-work.md)
- [Upgrading a copy spares the original](upgrade-of-a-copy-spares-the-original.md)
- [Work that version 0.2 gave up stays out](work-given-up-by-0-2-stays-out.md)
- [Writes stop when every copy is damaged](writes-stop-when-every-copy-is-damaged.md)
- [Writes wait for the rescue](writes-wait-for-the-rescue.md)

### The feed and the layout

- [A client stays on its own side of a cut](a-client-stays-on-its-side-of-a-cut.md)
- [A regional write stays at home](a-regional-write-stays-at-home.md)
- [An add after a mended add adds its nodes](add-after-a-mended-add-adds-its-nodes.md)
- [Adding nodes does not stop claims](add-does-not-stop-claims.md)
- [The alarm of a full disk ends with it](alarm-of-a-full-disk-ends-with-it.md)
- [Any sound neighbour takes a search](any-sound-neighbour-takes-a-search.md)
- [Binary files land when old clients are refused](binary-files-land-when-old-clients-are-refused.md)
- [A busy node waits only once for the other side of a cut](busy-node-waits-once-in-a-cut.md)
- [A retired group needs its majority again](changes-land-after-a-retirement-that-a-seat-missed.md)
- [Changes land while a retired group has no majority](changes-land-while-a-retired-group-has-no-majority.md)
- [Copies of a change took turns at random](copies-of-a-change-took-turns-at-random.md)
- [Copies of a tag piled up for good](copies-of-a-tag-piled-up.md)
- [A copy that starts in a partition draws level with its stand-ins](copy-that-starts-in-a-cut-draws-level.md)
- [Copying back fits in memory](copying-back-fits-in-memory.md)
- [A cut-off region writes with a stranded pack](cut-off-region-writes-with-a-stranded-pack.md)
- [A damaged view hid conflicts from `--mine`](damaged-view-hid-conflicts-of-mine.md)
- [A damaged view refused a write for good](damaged-view-refused-a-write-for-good.md)
- [Edits go on while a node's own group is down](edits-go-on-while-the-own-group-is-down.md)
- [An empty copy lets seats on old disks call their answers complete](empty-copy-assures-no-seats-on-old-disks.md)
- [The first of two regions serves with a stranded pack](first-of-two-regions-serves-with-a-stranded-pack.md)
- [A full group can be retired](full-group-can-be-retired.md)
- [A full node checks stale edits after an add](full-node-checks-stale-edits-after-add.md)
- [A full node follows a retire](full-node-follows-a-retire.md)
- [A full node refuses revoked keys after an add](full-node-refuses-revoked-keys-after-add.md)
- [A seat that restarted on a full disk could not be drained](full-seat-can-be-drained.md)
- [A global group within one region loses work with it](group-within-one-region.md)
- [A grown cluster is safe once it says so](grown-cluster-is-safe-once-it-says-so.md)
- [The half with most seats of the first group writes](half-with-most-seats-of-the-first-group-writes.md)
- [An idle client lands whole after an upgrade](idle-client-lands-whole-after-upgrade.md)
- [An interrupted add adds its nodes once](interrupted-add-adds-its-nodes-once.md)
- [A large region can be replaced](large-region-can-be-replaced.md)
- [A leaf with an old layout starts](leaf-with-an-old-layout-starts.md)
- [A new group made all answers incomplete while its copy was down](new-group-gives-complete-answers-while-its-copy-is-down.md)
- [A node that restarts in a cut serves](node-restarted-in-a-cut-serves.md)
- [A node restarts with a stranded pack](node-restarts-with-a-stranded-pack.md)
- [One broken link stops no search](one-broken-link-stops-no-search.md)
- [A change of layout succeeded, and left a group that could not write](only-able-nodes-are-seated.md)
- [An overload outlasted its burst](overload-outlasts-its-burst.md)
- [Reads go on after a restart with two full disks](reads-go-on-after-a-restart-with-two-full-disks.md)
- [A seat is ready before it can vote on a layout](ready-seat-cannot-vote-yet.md)
- [A rebalance opens no group of one seat](rebalance-opens-no-group-of-one-seat.md)
- [A refused write was sealed just afterwards, or saved by a retired group](refused-work-is-sealed-by-no-other-node.md)
- [A region catches up on a slow link](region-catches-up-on-a-slow-link.md)
- [A repair whose sync had failed counted as done](repair-whose-sync-failed-counted-as-done.md)
- [A repeated Git import waits for the second region](repeated-git-import-waits-for-the-second-region.md)
- [A retired hub knows saved parents](retired-hub-knows-saved-parents.md)
- [A group that was retired without a seat could not close](retirement-waits-for-its-seats.md)
- [A running client tags while its region is down](running-client-tags-while-its-region-is-down.md)
- [A seat notes that it is no longer blank before it serves](seat-restarts-soon-after-its-first-write.md)
- [Seats on old disks claim no complete answer](seats-on-old-disks-claim-no-complete-answer.md)
- [Shards outlive their replica group](shards-are-served-with-a-node-down-in-each-region.md)
- [Shards move when all their nodes are down](shards-move-when-all-their-nodes-are-down.md)
- [A node that was away gets its share again](short-stall-leaves-no-node-without-shards.md)
- [A slow node holds up no region while another has room](slow-node-holds-up-no-region-while-another-has-room.md)
- [A slow node is given no shards](slow-node-is-given-no-shards.md)
- [Small lists waited out an overload](small-lists-are-answered-in-an-overload.md)
- [The smaller of two regions can be replaced](smaller-of-two-regions-can-be-replaced.md)
- [A stand-in serves in a cut](stand-in-serves-in-a-cut.md)
- [A level that a client was told of is admitted](told-level-is-admitted.md)
- [Two broken links stop no search](two-broken-links-stop-no-search.md)
- [Two copies of a node start at once](two-copies-of-a-node-start-at-once.md)
- [Unasked layouts meet an older node's quorum](unasked-layouts-meet-an-older-quorum.md)
- [A view in a cut retries a near holder](view-in-a-cut-retries-a-near-holder.md)
- [A view is rebuilt from many streams](view-is-rebuilt-from-many-streams.md)
- [A view is opened again only after its compaction](view-is-reopened-after-its-compaction.md)
- [A view whose list cannot be read is rebuilt](view-whose-list-cannot-be-read-is-rebuilt.md)
- [A wiped seat does not flicker](wiped-seat-does-not-flicker.md)
- [Wiped seats are not ready while they copy](wiped-seats-are-not-ready-while-they-copy.md)

### Whole changes

- [A copy knows its own kept move](a-copy-knows-its-kept-move.md)
- [A decision evicts no file](a-decision-evicts-no-file.md)
- [A draft over HTTP says which directory moves it has seen](a-draft-says-which-moves-it-has-seen.md)
- [A driver could sleep through its attempt's end](a-driver-could-sleep-through-its-attempts-end.md)
- [A follow-up move looks again](a-follow-up-move-looks-again.md)
- [A change is kept only once its deleted file can have its path](a-kept-change-waits-for-its-path.md)
- [A kept file follows no move that was undone](a-kept-file-follows-no-undone-move.md)
- [A directory move that is kept counts as one](a-kept-move-is-a-move.md)
- [A kept move lists what it takes along](a-kept-move-lists-what-it-takes.md)
- [A directory move over HTTP lands beside a new file](a-move-over-http-lands-beside-a-new-file.md)
- [A new file stays behind a move on the other side of a cut](a-new-file-across-a-cut-stays-behind.md)
- [A new file follows a move that is landing](a-new-file-follows-a-landing-move.md)
- [A new file follows a move while a region is silent](a-new-file-follows-while-a-region-is-silent.md)
- [A second trial finds what a whole one does](a-second-trial-finds-what-a-whole-one-does.md)
- [A signed file ignores its signer's own move](a-signed-file-ignores-its-signers-move.md)
- [A subdirectory has one vote](a-subdirectory-has-one-vote.md)
- [A directory move with `--each-file` is recorded](an-each-file-move-is-recorded.md)
- [An image names the rivals that its track does](an-image-names-the-rivals-that-its-track-does.md)
- [An older client is not refused at its Publish](an-older-client-is-not-refused-at-its-publish.md)
- [An unsent move excuses only itself](an-unsent-move-excuses-only-itself.md)
- [A branch shows the output of its failed test](branch-shows-the-output-of-its-failed-test.md)
- [A busy list holds a change](busy-list-holds-a-change.md)
- [A change is whole after a heal takes its file](change-is-whole-after-a-heal-takes-its-file.md)
- [A change is whole after a missed notice](change-is-whole-after-a-missed-notice.md)
- [A change is whole after a void deletes its file](change-is-whole-after-a-void-deletes-its-file.md)
- [A change is whole after a void takes its path](change-is-whole-after-a-void-takes-its-path.md)
- [A change is whole after losing a path](change-is-whole-after-losing-a-path.md)
- [A change is whole while a third region is down](change-is-whole-while-a-third-region-is-down.md)
- [A change that is kept on both sides of a cut](change-kept-on-both-sides-of-a-cut.md)
- [No change to several files landed on slow disks](change-lands-on-slow-disks.md)
- [A change lands promptly beside a group with no majority](change-lands-promptly-beside-a-group-with-no-majority.md)
- [A change leaves a node that is cut off alone](change-leaves-a-node-that-is-cut-off-alone.md)
- [A change that is built on a voided one is whole](change-on-a-voided-one-is-whole.md)
- [Only a claim's own region takes its publish](change-published-beyond-a-cut-stays.md)
- [A change that fails over in a cut stays](change-that-fails-over-in-a-cut-stays.md)
- [A change that lands at home in a cut stays](change-that-lands-at-home-in-a-cut-stays.md)
- [A change with no home is refused, whoever is asked](change-with-no-home-is-refused-whoever-is-asked.md)
- [Changes land beside a full seat and a dead one](changes-land-beside-a-full-seat-and-a-dead-one.md)
- [Changes land while one seat of the home is cut off or starting](changes-land-while-one-home-seat-is-cut-off-or-starting.md)
- [A client works on in a partition after a change that the home saved](client-works-on-after-a-change-that-the-home-saved.md)
- [A conditional change lands when its region stops answering](conditional-change-lands-when-its-region-stops-answering.md)
- [Conditions and moves land again after a freeze](conditions-and-moves-land-again-after-a-freeze.md)
- [Contended directory moves keep a cluster down after its faults](contended-moves-outlast-their-faults.md)
- [A cut-off claim blocks nothing](cut-off-claim-blocks-nothing.md)
- [A dead claim blocks nothing in a cut](dead-claim-blocks-nothing-in-a-cut.md)
- [A dead claim is voided after an accepted loss](dead-claim-is-voided-after-an-accepted-loss.md)
- [A dead client's failed condition leaves no conflict](dead-clients-failed-condition-leaves-no-conflict.md)
- [A dead driver's attempts end at once](dead-drivers-attempts-end-at-once.md)
- [A decision just after a heal splits a later change](decision-just-after-a-heal-splits-a-later-change.md)
- [A decision or a posted change that fails over in a cut stays](decision-or-posted-change-that-fails-over-stays.md)
- [Three decisions that split a change](decisions-split-a-change.md)
- [A delayed remade change displaces nothing](delayed-remade-change-displaces-nothing.md)
- [A drop is not voided with its file](drop-is-not-voided-with-its-file.md)
- [A lone delete with `each_file` splits no change](each-file-delete-splits-no-change.md)
- [A lone file's edit and move are one, with `each_file` too](each-file-edit-and-move-are-one.md)
- [With `each_file`, a file among several is held whole](each-file-holds-a-file-whole.md)
- [A node that wakes hands no stale edit to a hub](edit-from-a-frozen-node-always-gives-way.md)
- [An entry in a former list splits no change](entry-in-a-former-list-splits-no-change.md)
- [A failed condition is told without a hang](failed-condition-is-told-at-once.md)
- [A failed condition leaves no conflict](failed-condition-leaves-no-conflict.md)
- [The first edit to land stays after a split network](first-to-land-stays-after-a-split.md)
- [A forwarded change was refused, and saved](forwarded-change-was-refused-and-saved.md)
- [An edit that is passed on is not sealed after a freeze](handed-edit-is-not-sealed-after-a-freeze.md)
- [A heal holds changes for their list entries](heal-holds-changes-for-their-list-entries.md)
- [A heal is not taken for a stall](heal-is-not-taken-for-a-stall.md)
- [Held changes leave no list entries](held-changes-leave-no-list-entries.md)
- [A condition holds across a cut](if-unchanged-holds-across-a-cut.md)
- [A condition sees a last-moment edit](if-unchanged-sees-a-last-moment-edit.md)
- [An image names the rivals that its track does](image-names-the-rivals-that-its-track-does.md)
- [A new directory spares an edited file](imported-directory-spares-an-edited-file.md)
- [Changes that a reboot has interrupted block their files while a copy is down](interrupted-changes-block-their-files.md)
- [Keeping a later change lands an earlier list entry](keeping-a-later-change-lands-an-earlier-list-entry.md)
- [A kept change takes no half of one that is held again](kept-change-takes-no-half-of-one-held-again.md)
- [A kept change takes no half of the one under it](kept-change-takes-no-half-of-the-one-under-it.md)
- [Kept change takes no removal of one held again](kept-change-takes-no-removal-of-one-held-again.md)
- [A conditional change that was kept is not called unsaved](kept-conditional-change-is-not-called-unsaved.md)
- [A kept fix of a list entry splits a held change](kept-fix-of-a-list-entry-splits-a-held-change.md)
- [A kept undo adds a held list entry](kept-undo-adds-a-held-list-entry.md)
- [A landed change can be sent again](landed-change-can-be-sent-again.md)
- [A large edit behind uploads displaces nothing](large-edit-behind-uploads-displaces-nothing.md)
- [A late edit gives way after a prompt restart, and in a busy file](late-edit-gives-way-after-a-restart-in-a-busy-file.md)
- [A late edit gives way after a restart](late-edit-gives-way-after-a-restart.md)
- [A late edit stays after a staggered restart](late-edit-gives-way-after-a-staggered-restart.md)
- [A late edit gives way after an outage](late-edit-gives-way-after-an-outage.md)
- [A late edit gives way while a region is down](late-edit-gives-way-while-a-region-is-down.md)
- [An edit that is saved late gives way](late-edit-gives-way.md)
- [A late edit of a list gives way](late-edit-of-a-list-gives-way.md)
- [A late edit stays if its hold stalls](late-edit-stays-if-its-hold-stalls.md)
- [Late file follows two moves whatever the clocks say](late-file-follows-two-moves-whatever-the-clocks-say.md)
- [A late hold spares a landed edit](late-hold-spares-a-landed-edit.md)
- [A late void spares a landed change](late-void-spares-a-landed-change.md)
- [A complete `latest` lacked a change that had landed](latest-has-a-landed-change-beside-a-slow-disk.md)
- [`latest` lacks a change beside two very slow disks](latest-has-a-landed-change-beside-two-very-slow-disks.md)
- [List entries hold no change at a heal](list-entries-hold-no-change-at-a-heal.md)
- [List entries land in a long cut](list-entries-land-in-a-long-cut.md)
- [A list entry beside a voided one lands](list-entry-beside-a-voided-one-lands.md)
- [A list entry is not doubled between attempts](list-entry-is-not-doubled-between-attempts.md)
- [A list entry stays above one that a node has kept](list-entry-stays-above-a-kept-one.md)
- [The long trial of a wide change displaces nothing](long-trial-of-a-wide-change-displaces-nothing.md)
- [A new file follows a move as a cut begins](new-file-follows-a-move-as-a-cut-begins.md)
- [A new file follows Git's move after a delete](new-file-follows-gits-move-after-a-delete.md)
- [One of two rivals survives a heal](one-of-two-rivals-survives-a-heal.md)
- [One stalled disk leaves no change in doubt](one-stalled-disk-leaves-no-change-in-doubt.md)
- [A paused wide change displaces nothing](paused-wide-change-displaces-nothing.md)
- [A publish abroad tells the claim's region](publish-abroad-tells-the-claims-region.md)
- [The queue asks an approval of every branch that it takes](queue-asks-an-approval-of-every-branch-that-it-takes.md)
- [The queue blames no branch for a failing main](queue-blames-no-branch-for-a-failing-main.md)
- [The queue is not starved by two branches that cannot land](queue-is-not-starved-by-two-branches-that-cannot-land.md)
- [The queue merges a branch behind a large edit](queue-merges-a-branch-behind-a-large-edit.md)
- [The queue merges no branch that is rejected or changed during its test](queue-merges-no-branch-that-is-rejected-during-its-test.md)
- [The queue outlasts a link that no disk can hold](queue-outlasts-a-link-that-no-disk-can-hold.md)
- [The queue outlasts what a test leaves behind](queue-outlasts-what-a-test-leaves-behind.md)
- [The queue runs as many jobs as it allows](queue-runs-as-many-jobs-as-it-allows.md)
- [The queue takes a refused branch once its obstacle is gone](queue-takes-a-refused-branch-once-its-obstacle-is-gone.md)
- [A queue's failure takes an earlier pass back](queues-failure-takes-an-earlier-pass-back.md)
- [A refused conditional change never lands](refused-conditional-change-never-lands.md)
- [A list entry that is made again is checked](remade-list-entry-is-checked.md)
- [With one seat down, a restart of another stopped every whole change](restart-beside-a-missing-seat.md)
- [A revoked sender is not told that its change has landed](revoked-sender-is-not-told-landed.md)
- [Rival decisions leave a change whole](rival-decisions-leave-a-change-whole.md)
- [Rival moves end after an outage](rival-moves-end-after-an-outage.md)
- [A saved change gets no final error](saved-change-gets-no-final-error.md)
- [A send after a cancel lands](send-after-a-cancel-lands.md)
- [A signed change's new file does not stay behind in a moved directory](signed-file-is-held-by-a-later-move.md)
- [A slow claim waits for a younger rival](slow-claim-waits-for-a-younger-rival.md)
- [Stale edits are held after a freeze](stale-edits-are-held-after-a-freeze.md)
- [Stale edits are held behind a backlog](stale-edits-are-held-behind-a-backlog.md)
- [A stalled publish gives way](stalled-publish-gives-way.md)
- [A stalled publish meets no late void](stalled-publish-meets-no-late-void.md)
- [A stalled witness keeps a change in doubt](stalled-witness-keeps-a-change-in-doubt.md)
- [Clearing a test's copy leaves a cache as it was](test-leaves-a-linked-cache-as-it-was.md)
- [A test leaves nothing running, and ends at its limit](test-under-timeout-leaves-nothing-running.md)
- [Of two regions, only one writes in a cut](two-global-regions-displace-nothing-in-a-cut.md)
- [Two senders both hear that a change has landed](two-senders-both-hear-landed.md)
- [A lost disk's pack that a peer had not synced yet](unsynced-packs-of-a-lost-disk.md)
- [An upgrade voids no old change](upgrade-voids-no-old-change.md)
- [A list entry that a node has kept outlives its voided change](voided-change-leaves-no-kept-list-entry.md)
- [A change that loses at a heal leaves no list entry](voided-change-leaves-no-list-entry.md)
- [A change to several files kept a late edit in the tree](whole-change-keeps-no-late-edit.md)
- [A wide change with a busy file lands](wide-change-with-a-busy-file-lands.md)
- [The winner of a cut is not voided](winner-of-a-cut-is-not-voided.md)
- [The winner of a cut outlasts a pause at the heal](winner-of-a-cut-outlasts-a-pause.md)
- [A withdrawn change is not called saved](withdrawn-change-is-not-called-saved.md)
- [A node that wakes holds an edit that was in time](woken-node-holds-no-edit-that-was-in-time.md)

### Branches and review

- [A queue fails every branch once its cache is cleared](a-cleared-cache-fails-every-branch.md)
- [A generated file's conflict hides what a keep removes](a-generated-files-conflict-hides-what-a-keep-removes.md)
- [A branch at a tag of main was read as main](a-named-branch-is-read-at-a-tag.md)
- [A test that is given with `--test` cannot run its program](a-named-test-cannot-run-its-program.md)
- [A queue blames a branch for a part that main fails](a-partial-pass-vouches-for-main.md)
- [A test takes the key through a socket of its user](a-test-asks-a-daemon-for-the-key.md)
- [A test gets its queue's key and passwords from variables](a-test-has-its-queues-variables.md)
- [A test kills its keeper, and decides the next test](a-test-kills-its-keeper.md)
- [An act that waits out a partition names the state after it](act-that-waits-out-a-cut.md)
- [Another key joins no stranger's branch](another-key-joins-no-strangers-branch.md)
- [An approval does not follow a move into a protected path](approval-does-not-follow-a-move-into-a-protected-path.md)
- [An approval that was taken back answers a later one](approval-that-was-taken-back-answers-no-later-one.md)
- [A batch left a new file between two moves](batch-leads-a-new-file-through-two-moves.md)
- [A batch with entries of one list could not be undone on a branch](batch-with-entries-of-one-list-can-be-undone.md)
- [A branch hid a conflict in a file that it lacked](branch-shows-a-conflict-in-a-file-that-it-lacks.md)
- [A branch that two start is no namesake](branch-that-two-start-is-no-namesake.md)
- [A branch that was closed is not merged](branch-that-was-closed-is-not-merged.md)
- [A branch could not use a moved directory's name again](branch-uses-a-moved-directorys-name-again.md)
- [A change that is built on a held one can be kept](change-built-on-a-held-one-can-be-kept.md)
- [A drop on a branch leaves half of a change](change-on-a-branch-lands-whole.md)
- [An undo passes over a change that a branch has redone](change-that-a-branch-has-redone-can-be-undone-again.md)
- [A close that is repeated after an outage fails](close-that-is-repeated-after-an-outage-succeeds.md)
- [A confirmed rule binds every region](confirmed-rule-binds-a-cut-off-region.md)
- [A confirmed rule stops a change that is under way](confirmed-rule-stops-a-change-that-is-under-way.md)
- [A confirmed rule stops a merge that is under way](confirmed-rule-stops-a-merge-that-is-under-way.md)
- [A confirmed rule stops a stalled edit](confirmed-rule-stops-a-stalled-edit.md)
- [A cut-off region opens a closed branch again](cut-off-region-opens-no-closed-branch.md)
- [A keep on a branch did not name the file that it deleted](decision-on-a-branch-names-the-file-that-it-deletes.md)
- [A delete that is built on a signed edit lands](delete-built-on-a-signed-edit-lands.md)
- [A branch was refused for moving a protected path that it had deleted](deleted-protected-path-stops-no-rename-above-it.md)
- [A draft at a branch's tag changes no line of main](draft-at-a-branchs-tag-changes-no-other-line-of-main.md)
- [A drop names the file that loses its path](drop-of-a-move-of-mains-file-evicts-no-file.md)
- [The drop of a moved file leaves its rival in the tree](drop-of-a-moved-file-leaves-its-rival-in-the-tree.md)
- [A drop on a branch counts its lines](drop-on-a-branch-counts-its-lines.md)
- [A branch's conflict named only the last of a chain of held edits](drop-on-a-branch-names-every-author-whose-lines-it-drops.md)
- [A drop on a branch loses another author's kept edit](drop-on-a-branch-spares-anothers-kept-edit.md)
- [A drop on a branch splits a moved directory](drop-on-a-branch-splits-no-moved-directory.md)
- [Dropping a move on a branch deleted the file](dropped-move-on-a-branch-keeps-the-file.md)
- [A dry run knows of protected paths and limits](dry-run-knows-of-a-protected-path.md)
- [A dry run on a branch sees a deleted file](dry-run-sees-a-deleted-file.md)
- [A conflict in a file that a branch lacks could not be decided](edit-after-a-close-leaves-no-undecidable-conflict.md)
- [An edit is kept against a link or a delete on a branch](edit-is-kept-against-a-link-or-a-delete-on-a-branch.md)
- [Main lost an edit of a file that was read on its branch](edit-of-a-file-read-on-its-branch-is-not-lost-on-main.md)
- [An edit that was read on a branch is malformed on main](edit-read-on-a-merged-branch-can-be-kept-on-main.md)
- [An edit stays in its record when a branch meets a swap](edit-stays-in-its-record-when-a-branch-meets-a-swap.md)
- [An edit that raced a merge followed a move that it knew of](edit-that-races-a-merge-keeps-its-path.md)
- [A failed merge tool emptied a file on a branch](failed-merge-tool-empties-no-file-on-a-branch.md)
- [A failed test stops a merge that is under way](failed-test-stops-a-merge-that-is-under-way.md)
- [A failure stops any branch of a batch that is being sent](failure-stops-any-branch-of-a-batch-that-is-being-sent.md)
- [A far node heeds a close and a rival](far-node-heeds-a-close-and-a-rival.md)
- [A file that is restored on a branch stays in a moved directory](file-restored-on-a-branch-follows-its-directory.md)
- [The highest number stops no branch](highest-number-stops-no-branch.md)
- [An HTTP change on a branch refuses the token of its last write](http-change-on-a-branch-takes-the-token-of-its-last-write.md)
- [A change that was read on main overwrites a branch's lines](http-change-that-was-read-on-main-spares-a-branchs-lines.md)
- [A close over HTTP that loses to a merge fails](http-close-that-loses-to-a-merge-fails.md)
- [A splice that was read on main replaces a like line of a branch](http-splice-that-was-read-on-main-spares-a-like-line-of-a-branch.md)
- [A queue's jobs run each other's builds](jobs-share-a-cargo-target.md)
- [Keeping a directory's move on a branch drops it](keep-of-a-directorys-move-on-a-branch-moves-its-files.md)
- [A keep of a swap spares an edit between its records](keep-of-a-swap-spares-an-edit-between-its-records.md)
- [Keeping a decision that has lost deletes both files of a path](keep-of-an-overruled-decision-on-a-branch-leaves-its-file.md)
- [A keep on a branch gives what no side showed](keep-on-a-branch-gives-what-no-side-showed.md)
- [A keep on a branch removes a third author's line unseen](keep-on-a-branch-removes-no-line-that-was-not-shown.md)
- [A keep on a branch deletes a file that its conflict did not name](keep-on-a-branch-removes-only-what-was-shown.md)
- [A keep on a branch ignored a later undo](keep-on-a-branch-repeats-no-undone-removal.md)
- [A keep removes lines between two sides that touch](keep-on-a-branch-spares-a-line-between-sides-that-touch.md)
- [A keep on a branch takes back work beside its rival](keep-on-a-branch-spares-later-work-beside-its-rival.md)
- [A keep on a branch loses a moved line](keep-on-a-branch-takes-a-rivals-move-back-at-both-ends.md)
- [A keep on a branch leaves its rival's lines](keep-on-a-branch-takes-out-a-rival-beside-it.md)
- [Keeping all on a branch keeps one of two equal lines](keeping-all-on-a-branch-keeps-two-equal-lines.md)
- [A late land opened a closed branch again](land-on-a-closed-branch-is-refused.md)
- [A large insertion of a merge names the entry above it](large-insertion-of-a-merge-names-the-entry-above.md)
- [Undo and pick took only part of a large land on a branch](large-land-on-a-branch-is-one-change.md)
- [A large late change displaces nothing](large-late-change-displaces-nothing.md)
- [A large late change over HTTP displaces newer work](large-late-change-over-http-displaces-nothing.md)
- [Large text from a branch has lines](large-text-from-a-branch-has-lines.md)
- [A late drop is refused though it displaces nothing](late-drop-that-displaces-nothing-is-taken.md)
- [A late edit of many large files was refused](late-edit-of-many-large-files-lands.md)
- [A late edit displaces a decision on a branch](late-edit-on-a-branch-displaces-no-decision.md)
- [A late edit that is only held itself is saved](late-edit-that-is-only-held-itself-is-saved.md)
- [A late file follows a branch's moves, whatever the clocks say](late-file-follows-a-branchs-moves.md)
- [A late file on a branch evicts no directory](late-file-on-a-branch-evicts-no-directory.md)
- [A late file that a move leads displaces nothing](late-file-that-a-move-leads-displaces-nothing.md)
- [The late rest of a large change displaces newer work](late-rest-of-a-large-change-displaces-nothing.md)
- [A late undo of a delete evicts no newer file](late-undo-of-a-delete-evicts-no-newer-file.md)
- [A late undo on a branch takes no newer work](late-undo-on-a-branch-takes-no-newer-work.md)
- [Late work with a long row ends no node](late-work-with-a-long-row-ends-no-node.md)
- [A limited key cannot keep its own side on a branch](limited-key-drops-an-edit-of-its-own-file.md)
- [A log by author lists merged work](log-by-author-lists-merged-work.md)
- [An MCP reviewer is not shown a directory's move](mcp-reviewer-is-shown-a-directorys-move.md)
- [A session submits no stranger's branch](mcp-submits-no-strangers-branch.md)
- [An MCP write that meets a delete can be kept](mcp-write-that-meets-a-delete-can-be-kept.md)
- [No edit follows a merge's new file into a protected path](merge-brings-no-edit-into-its-new-file.md)
- [A merge brings no entry that its review did not show](merge-brings-no-entry-that-its-review-did-not-show.md)
- [A merge by hand on a branch names no dropped lines](merge-by-hand-on-a-branch-names-the-lines-that-it-drops.md)
- [A merge by `replace` on a branch also adds the held line](merge-by-replace-on-a-branch-adds-no-held-line.md)
- [A merge cannot reorder a protected file](merge-gives-the-order-of-lines-that-the-gate-checked.md)
- [A merge in doubt is called closed](merge-in-doubt-is-not-called-closed.md)
- [A merge publishes all the edits that the gate checked](merge-lists-every-edit-that-the-gate-checked.md)
- [A merge makes no move that its review did not show](merge-makes-no-move-that-its-review-did-not-show.md)
- [A merge of a long insertion among others lands](merge-of-a-long-insertion-among-others-lands.md)
- [A merge of very many insertions is cut to size](merge-of-very-many-insertions-is-cut-to-size.md)
- [A merge's plain insertion stays below an entry](merges-plain-insertion-stays-below-an-entry.md)
- [A move after a merge met a false rival](move-after-a-merge-meets-no-false-rival.md)
- [A move beside a protected path can be merged](move-beside-a-protected-path-can-be-merged.md)
- [A move into a protected path loses main's edit](move-into-a-protected-path-takes-mains-edit-along.md)
- [A new file follows main's move and then its branch's](new-file-follows-mains-move-and-then-its-branchs.md)
- [Nobody approves her own restored file](nobody-approves-her-own-restored-file.md)
- [A pass counts only for the protected files that it saw](pass-counts-only-for-the-protected-files-that-it-saw.md)
- [A pass from before a rule counts only for what it saw](pass-from-before-a-rule-counts-only-for-what-it-saw.md)
- [A pass outlives a change in a directory that came back](pass-outlives-a-change-in-a-directory-that-came-back.md)
- [A pick follows a move into a protected path backwards](pick-follows-a-move-into-a-protected-path.md)
- [A pick loses track of an empty file in a protected path](pick-follows-an-empty-file-into-a-protected-path.md)
- [A pick moves a file within its directory's old place](pick-moves-a-file-within-its-directorys-old-place.md)
- [A pick passes over a delete in silence](pick-of-a-delete-leaves-no-half-in-silence.md)
- [A pick of a delete removes its own file, and no other](pick-of-a-delete-removes-no-other-file.md)
- [The pick of a restore brings all of main's text](pick-of-a-restore-keeps-the-release-lines-own-text.md)
- [The pick of a restore makes an empty file](pick-of-a-restored-file-brings-its-lines.md)
- [A pick places a work's files by main's directories](pick-of-a-work-places-files-by-its-own-branch.md)
- [A pick puts a new file in its directory's old place](pick-puts-a-new-file-in-its-directorys-old-place.md)
- [A pick takes an entry of a list](pick-takes-an-entry-of-a-list.md)
- [A pick writes into another empty file](pick-writes-into-no-other-empty-file.md)
- [A picked entry is merged once](picked-entry-is-merged-once.md)
- [A program joins no stranger's branch](program-joins-no-strangers-branch.md)
- [`protect` refuses a pattern](protect-refuses-a-pattern.md)
- [One busy branch starves the queue](queue-is-not-starved-by-a-branch-that-keeps-changing.md)
- [The queue merges an entry of a busy protected list](queue-merges-an-entry-of-a-busy-protected-list.md)
- [The queue merges beside thousands of protected paths](queue-merges-beside-thousands-of-protected-paths.md)
- [The queue merges a branch that has failed meanwhile](queue-merges-no-branch-that-fails-during-its-test.md)
- [The queue merges files on the approval of a key that may not write them](queue-takes-no-approval-for-paths-beyond-its-key.md)
- [The queue tests again once an outage is over](queue-tests-again-once-an-outage-is-over.md)
- [The queue's failure leaves a pass that was made during its test](queues-failure-takes-back-a-pass-made-during-its-test.md)
- [Work that was refused for good turned up later](refused-work-never-turns-up-later.md)
- [Two people's agents of one name are two reviewers](rejection-counts-from-anothers-agent-of-the-same-name.md)
- [A rejection in a cut-off region takes an approval back](rejection-in-a-cut-off-region-takes-an-approval-back.md)
- [A rejection outlasts its reviewer's key](rejection-outlasts-its-reviewers-key.md)
- [A late land turned a release line into a branch of main](release-line-keeps-its-tag-after-a-late-land.md)
- [A rename beneath a wider rule ends no protection](rename-beneath-a-wider-rule-ends-no-protection.md)
- [A rename does not end a rule](rename-of-a-protected-directory-is-not-silent.md)
- [A repeated approval fails after its merge](repeated-approval-succeeds-after-its-merge.md)
- [A repeated approval with no state fails after its merge](repeated-approval-with-no-state-succeeds-after-its-merge.md)
- [A repeated `protect` doubles a rule that it parts](repeated-protect-doubles-no-rule-that-it-parts.md)
- [A repeated undo takes back another's removal](repeated-undo-of-merged-work-spares-a-later-removal.md)
- [A rejection that is sent again keeps its answer](resent-rejection-keeps-its-answer.md)
- [A result on a branch misstates what went](result-on-a-branch-misstates-what-went.md)
- [A review file by file approves no unseen change](review-by-files-approves-no-unseen-change.md)
- [A reviewer with a new key lifts their rejection](reviewer-with-a-new-key-lifts-their-rejection.md)
- [Two decisions over a path delete both files](rival-decisions-on-a-branch-leave-a-file-at-the-path.md)
- [Root's test finds its build daemon](roots-test-finds-its-build-daemon.md)
- [Root's test may listen on a low port](roots-test-may-listen-on-a-low-port.md)
- [A rule that is called saved binds its own side](rule-that-is-called-saved-binds-its-own-side.md)
- [A second rejection lifts no rejection](second-rejection-lifts-no-rejection.md)
- [A second signed change joins a stranger's branch](second-signed-change-joins-no-strangers-branch.md)
- [A stale change to two files cannot be kept on a branch](stale-change-to-two-files-can-be-kept.md)
- [A stale decision on a branch is saved](stale-decision-on-a-branch-saves-nothing.md)
- [A stale edit displaced later ones on a branch](stale-edit-displaces-nothing-on-a-branch.md)
- [A stale edit through a new client can be kept](stale-edit-through-a-new-client-can-be-kept.md)
- [A stale merged file undoes newer work on a branch](stale-merged-file-on-a-branch-undoes-no-newer-work.md)
- [Stalled work displaces newer work on a branch](stalled-work-displaces-nothing-on-a-branch.md)
- [Stalled work leaves a release line its tag](stalled-work-leaves-a-release-line-its-tag.md)
- [A submit succeeded although only a part of its state was merged](submit-that-loses-to-a-smaller-merge-is-no-success.md)
- [A branch's tag is taken for a repeat of main's](tag-of-a-branch-is-no-repeat-of-mains.md)
- [A test in a container reads the cache that it makes](test-in-a-container-reads-the-cache-that-it-makes.md)
- [A test runs on all acknowledged work](tests-run-on-all-acknowledged-work.md)
- [The token of a branch's tag reads that branch](token-of-a-branchs-tag-reads-that-branch.md)
- [Two regions' starts swap no base in silence](two-regions-starts-swap-no-base-in-silence.md)
- [An undo by author misses picked work](undo-by-author-lists-work-that-a-pick-has-merged.md)
- [An undo by label spares a branch that its run only submitted](undo-by-label-spares-a-branch-that-it-only-submitted.md)
- [An undo left a file that had been moved into a protected path](undo-follows-a-move-into-a-protected-path.md)
- [The undo of a branch's own move leaves an added file behind](undo-of-a-branchs-own-move-takes-an-added-file-back.md)
- [A decision over a path cannot be undone on a branch](undo-of-a-drop-opens-the-conflict-over-a-path.md)
- [Undoing a merged decision took the kept lines out in silence](undo-of-a-merged-decision-loses-no-line-in-silence.md)
- [The undo of a merged delete restores an empty file](undo-of-a-merged-delete-restores-the-whole-file.md)
- [The undo of a move revives no directory that main has moved](undo-of-a-move-revives-no-directory-that-main-moved.md)
- [Undoing a line's move on a branch brings back a removed line](undo-of-a-moved-line-on-a-branch-spares-later-work.md)
- [The undo of a new file on a branch was called held](undo-of-a-new-file-on-a-branch-is-not-called-held.md)
- [The undo of a picked change leaves its new file](undo-of-a-picked-change-deletes-its-new-file.md)
- [An added file can be undone after the undo of its directory's move](undo-of-an-added-file-follows-the-undo-of-its-move.md)
- [Undoing main's decision on a branch names nobody](undo-of-mains-decision-on-a-branch-loses-no-line-in-silence.md)
- [Undoing a directory's move for one file does nothing](undo-of-one-file-of-a-move-on-a-branch-moves-it-back.md)
- [An undo on a branch brings back an undone line](undo-on-a-branch-brings-back-no-undone-line.md)
- [An undo on a branch spares a decider's own lines](undo-on-a-branch-spares-a-deciders-own-lines.md)
- [An undo of work on a branch knows what was decided there](undo-on-a-branch-takes-back-a-kept-edit-too.md)
- [An undo leaves out a line that the undo of merged work had restored](undo-restores-a-line-after-a-merged-work-is-redone.md)
- [A drop that races a keep is called landed](undo-that-races-a-keep-on-a-branch-is-no-success.md)
- [An undone file can be brought back over HTTP](undone-file-can-be-redone-over-http.md)
- [An undone move of main leads no file astray](undone-move-of-main-leads-no-file-astray.md)
- [What the fixes of decisions on branches left](what-the-fixes-of-branches-left.md)
- [Work that is sent late displaces nothing](work-that-is-sent-late-displaces-nothing.md)

### Watches and history

- [A list has a change that has just been voided](a-list-has-every-open-change.md)
- [A list tells of a held change with all its files](a-list-tells-a-held-change-whole.md)
- [A listed contender can be kept by its id](a-listed-contender-can-be-kept.md)
- [The log of a directory at a tag stays as it is](a-log-at-a-tag-stays.md)
- [A name is found in any case beside a pattern](a-name-beside-a-pattern.md)
- [One node's partial view was given as final](a-partial-view-is-not-final.md)
- [A quiet HTTP watch gives the token of its last look](a-quiet-watch-gives-a-new-token.md)
- [A rebuilt view told of the past as news](a-rebuilt-view-told-of-the-past-as-news.md)
- [A retry does not show as new](a-retry-is-not-new.md)
- [A time names no later work](a-time-has-no-later-work.md)
- [A time has the commits that were rebased](a-time-has-rebased-commits.md)
- [An exact list of conflicts stays the same](an-exact-list-stays-the-same.md)
- [The start of an id is not taken for an age](an-id-is-not-taken-for-an-age.md)
- [An author does not hear of a hold that only another region had](author-hears-of-a-hold-that-only-another-region-had.md)
- [An author hears that a decided edit is held again](author-hears-that-a-decided-edit-is-held-again.md)
- [An author hears that a decision gave his path away](author-hears-that-a-decision-gave-his-path-away.md)
- [An author hears that a decision took back his removal](author-hears-that-a-decision-took-back-his-removal.md)
- [The author of a merged branch hears what becomes of it](author-of-a-merged-branch-hears-of-a-removal.md)
- [The author of a merged delete has its conflict](author-of-a-merged-delete-has-its-conflict.md)
- [A bisection acquits no culprit by a tree that never was](bisection-acquits-no-culprit-by-a-tree-that-never-was.md)
- [A bisection is not misled by a cache of bytecode](bisection-is-not-misled-by-a-bytecode-cache.md)
- [A bisection names a side commit that makes a file a directory](bisection-names-a-side-commit-that-makes-a-file-a-directory.md)
- [A bisection names the commit of imported history](bisection-names-one-commit-of-a-merged-branch.md)
- [A bisection steps out of a stretch that cannot be tested](bisection-steps-out-of-an-untestable-stretch.md)
- [Clients without retries wait their turn](clients-without-retries-wait-their-turn.md)
- [A close is credited to who closed the branch](close-of-a-branch-is-credited-to-who-closed-it.md)
- [An author hears that his branch was closed, whatever became of a namesake](closed-branch-is-told-despite-a-namesake.md)
- [A cluster stays slow after a burst](cluster-stays-slow-after-a-burst.md)
- [Contenders have one order at one token](contenders-have-one-order.md)
- [A watch that has ended holds nothing](ended-watches-hold-nothing.md)
- [An exact list of a decided change stays](exact-list-of-a-decided-change-stays.md)
- [`find` goes by letters, and not by bytes](find-goes-by-letters.md)
- [The first line keeps its author when its byte-order mark goes above](first-line-keeps-its-author-when-its-bom-goes-above.md)
- [A file that comes with a shard is looked at](gained-file-is-not-passed-over.md)
- [`grep` searches up to a very long line](grep-searches-up-to-a-long-line.md)
- [An HTTP watch fails during an upgrade](http-watch-fails-during-an-upgrade.md)
- [A late watcher hears of a hold on a busy file](late-watcher-hears-of-a-hold-on-a-busy-file.md)
- [A list lacks a conflict that its token has](list-lacks-a-conflict-that-its-token-has.md)
- [A list names each rival of a held change](list-names-each-rival-of-a-held-change.md)
- [Lists and notices that were put together from two looks](lists-and-notices-between-two-looks.md)
- [A log by author lists no commit that they only imported](log-by-author-lists-no-commit-that-they-only-imported.md)
- [A log from a release line's tag has main's work](log-from-a-release-lines-tag-has-mains-work.md)
- [The log has the title of each branch of a batch](log-has-each-branch-of-a-batch.md)
- [The log keeps its order after the clocks were ahead](log-keeps-its-order-after-clocks-were-ahead.md)
- [The log marks a withdrawn change](log-marks-a-withdrawn-change.md)
- [A log's pages have each entry once](log-pages-get-past-a-large-change.md)
- [`--mine` has each conflict that names an edit of yours](mine-has-edits-in-the-tree.md)
- [`--mine` has the file that is in the way of one that follows a move](mine-has-the-rival-of-a-followed-file.md)
- [No tag changes what `now` means](no-tag-changes-what-now-means.md)
- [A notice names the merged work that is contested](notice-names-the-merged-work-that-is-contested.md)
- [One of two regions' tags gets the name](one-of-two-regions-tags-wins.md)
- [Two tags share a name while the first node is down](one-tag-wins-while-the-first-node-is-down.md)
- [The pages of a log are the whole log](pages-of-a-log-are-the-whole-log.md)
- [Python's watchers catch up without bringing the cluster down](python-watchers-catch-up-cheaply.md)
- [Python watchers keep up on a hot file](python-watchers-keep-up-on-a-hot-file.md)
- [A read at a time outlasts a misdated change](read-at-a-time-outlasts-a-misdated-change.md)
- [A read at an operation has all that was acknowledged](read-at-an-operation-has-one-answer.md)
- [A view that is built again tells no old news](rebuilt-view-tells-no-old-news.md)
- [An author hears of removed lines, however much they have written since](removals-are-told-after-a-wide-change.md)
- [Replicas list the same conflicts at a past token](replicas-list-the-same-past-conflicts.md)
- [A resent merge is not new to a watch](resent-merge-is-not-new.md)
- [A sync does not trace all that its author has written](sync-after-many-rewrites.md)
- [The log has all the paths of a change in parts](the-log-has-all-paths-of-a-change.md)
- [A watch goes on after more notices than one answer holds](watch-goes-on-after-many-notices.md)
- [A watch has a conflict that moves into its scope](watch-has-a-conflict-that-moves-into-its-scope.md)
- [A watch has the files of a change that was voided](watch-has-a-voided-change.md)
- [A watch has each conflict that has opened](watch-has-each-new-conflict.md)
- [A watch has every operation of a busy file](watch-has-every-operation-of-a-busy-file.md)
- [A watch is right about a change that was still landing](watch-is-right-about-landing-changes.md)
- [A watch just after a path's decision has no gap](watch-just-after-a-paths-decision-has-no-gap.md)
- [A watch misses what its new view never had](watch-misses-what-its-new-view-never-had.md)
- [A watch names a change as its landing did](watch-names-a-change-by-its-id.md)
- [A node that catches up tells of the decisions that it missed](watch-tells-of-a-decision-after-catch-up.md)
- [A watch tells of a dropped equal edit](watch-tells-of-a-dropped-equal-edit.md)
- [A watch tells of a removal that was decided at once](watch-tells-of-a-quick-removal.md)
- [A watch tells of an edit that was displaced and dropped unseen](watch-tells-of-displaced-and-dropped.md)
- [A watch tells of every held edit in a crowded conflict](watch-tells-of-every-held-edit.md)
- [A watcher hears an approval once](watcher-hears-an-approval-once.md)
- [A watcher hears of a merge that a close lost to](watcher-hears-of-a-merge-that-a-close-lost-to.md)
- [A watcher hears of a held change that wants his path](watcher-hears-that-a-kept-change-took-his-path.md)
- [A watcher that changes region hears nothing twice](watcher-that-changes-region-hears-nothing-twice.md)
- [Watchers catch up without bringing the cluster down](watchers-catch-up-cheaply.md)
- [Watchers recover from a restart, a rebalance or a heal with no replay](watchers-recover-with-no-replay.md)
- [The widest held change is listed under its contested file](widest-held-change-is-listed-under-its-contested-file.md)

### The web page

- [A merge against a held delete starts with the file](merge-against-a-delete-starts-with-the-file.md)
- [A merge by hand starts with a chain's unopposed lines](merge-by-hand-starts-with-a-chains-unopposed-lines.md)
- [The page asks again, and takes paths as they are typed](page-asks-again.md)
- [The page in an outage](page-in-an-outage.md)
- [The page keeps a review's remark](page-keeps-a-reviews-remark.md)
- [A branch's decision keeps no side that has been rewritten](page-keeps-no-rewritten-side-on-a-branch.md)
- [The page's reminder of a merge leads to its branch](page-reminder-leads-to-its-branch.md)
- [The page says what a decision did](page-says-what-a-decision-did.md)
- [The page shows all that an approval covers](page-shows-all-that-an-approval-covers.md)
- [The page shows the end of a failed test](page-shows-the-end-of-a-failed-test.md)
- [The page's words match the conflict](page-words-match-the-conflict.md)
- [A typed merge stays in the page](typed-merge-stays-in-the-page.md)

### Checks

- [The checks excuse less](checks-excuse-less.md)
- [A drop of a waiting file keeps an edit that it had not seen](drop-of-a-waiting-file-keeps-an-unseen-edit.md)
- [A script waited for the alarm of a loss that had not happened](heirs-that-had-their-packs-again.md)
- [The history check allows only its two open cases](history-check-allows-only-two-cases.md)
- [The history check has fewer excuses](history-check-has-fewer-excuses.md)
- [Three loads failed on a host that took much of their time](loads-on-a-host-that-takes-time.md)
- [A proxied cluster starts on busy cores](proxied-cluster-starts-on-busy-cores.md)
- [Python's tests end, and may be expected to fail](python-tests-end.md)
- [Random decisions through the command line](random-decisions.md)
- [A review of checks that were changed](review-of-changed-checks.md)
- [The scripts keep clients on their own side of a cut](scripts-keep-clients-on-their-side.md)
- [The scripts share their plumbing](scripts-share-their-plumbing.md)
- [A second reading of the tests that changed after 0.6.0](second-reading-after-0.6.md)
- [A second reading of the last changed tests](second-reading-of-the-mends.md)
- [A second reading of the tests that the work on speed changed](second-reading-of-the-work-on-speed.md)
- [The simulator, once it excused less](simulator-after-narrowing-its-excuses.md)
- [Two stories failed in some builds](stories-that-failed-in-some-builds.md)
- [A withdrawn decision is read back after its refusal](withdrawn-decision-is-read-back-after-its-refusal.md)

<!-- End of what it made. -->
