# Bugs

Each of these pages says who found a bug, how it showed, its cause, its fix and its test. The testers that they name are models that did not write the code.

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
- [A merge tool and two files that clash alike](a-merge-tool-and-twin-files.md)
- [A merged land replaces its held one after both sides have moved the file](a-merged-land-after-both-move-the-file.md)
- [A mistyped token is not kept](a-mistyped-token-is-not-kept.md)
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
- [A sync says that it took held work out](a-sync-says-what-is-held.md)
- [A tracked `.env` that moves with its directory](a-tracked-secret-that-moves.md)
- [A visit to a tag keeps unlanded edits](a-visit-to-a-tag-keeps-edits.md)
- [A whole `.yours` file](a-whole-yours-file.md)
- [A write through a mapping](a-write-through-a-mapping.md)
- [A command acts only on the version that its caller saw](acting-only-on-what-was-seen.md)
- [An author hears of work that is dropped, undone or deleted](an-author-hears-of-lost-work.md)
- [Another user's open file](another-users-open-file.md)
- [Backups of ignored files](backups-of-ignored-files.md)
- [Changing a new file that has been decided](changing-a-decided-new-file.md)
- [Changing a held new file](changing-a-held-new-file.md)
- [A decision during a second land doubles no line](decision-during-a-second-land-doubles-no-line.md)
- [A decision lands no markers](decision-lands-no-markers.md)
- [The delete of a secret lands when its directory is named](delete-of-a-secret-lands-or-is-named.md)
- [A discarded file gets the lines that a decision keeps](discarded-file-gets-the-lines-that-are-kept.md)
- [A copy has its own line twice, if a drop is reversed](dropped-line-that-comes-back-is-there-once.md)
- [Empty files are no evidence of a move](empty-files-are-no-evidence.md)
- [A copy's equal edit is not counted once](equal-edit-of-a-copy-is-not-counted-once.md)
- [Going back past your own land](going-back-past-your-own-land.md)
- [Half of a held change](half-of-a-held-change.md)
- [Held work stays while its `.yours` does](held-work-stays-while-its-yours-does.md)
- [`--if-unchanged` after a sync that was cut short](if-unchanged-after-a-cut-short-sync.md)
- [`--if-unchanged` and a move into its path](if-unchanged-and-a-move-into-its-path.md)
- [An ignored file that is renamed before any command sees it](ignored-file-moved-to-another-name.md)
- [Keeping a later land keeps its order](keeping-a-later-land-keeps-its-order.md)
- [Kept empty files of one name each follow their own](kept-empty-files-of-one-name-each-follow-their-own.md)
- [A land after taking the other side withdraws the held change](land-after-taking-theirs-withdraws-the-held-change.md)
- [A land takes markers from a renamed file](land-takes-no-markers-from-a-renamed-file.md)
- [Large text in a land of each file](large-text-in-a-land-of-each-file.md)
- [A line that was removed in a merge stays out after a decision](line-removed-in-a-merge-stays-out-after-a-decision.md)
- [Markers of a second merge](markers-of-a-second-merge.md)
- [Markers under another name](markers-under-another-name.md)
- [A merge after a decision has a true base](merge-after-a-decision-has-a-true-base.md)
- [A merge marks a line that both sides moved](merge-marks-a-line-that-both-sides-moved.md)
- [A merge puts no edit into a swapped record](merge-puts-no-edit-into-a-swapped-record.md)
- [Merges made by hand are kept](merges-made-by-hand-are-kept.md)
- [Merging with a decision on your own lines](merging-with-a-decision-on-your-own-lines.md)
- [A changed secret that has moved outlives the next land](moved-secret-outlives-a-second-land.md)
- [A working copy's new file does not stay behind in a moved directory](new-file-is-held-by-an-unseen-move.md)
- [New files get their own ids](new-files-get-their-own-ids.md)
- [A partial clone cannot merge a held file that has moved out](partial-clone-merges-a-held-file-that-moved-out.md)
- [Recalled edits follow a rename](recalled-edits-follow-a-rename.md)
- [Rules outside a partial clone](rules-outside-a-partial-clone.md)
- [Setting aside a file with a long name](setting-aside-a-long-name.md)
- [Credentials with spaces around the sign](settings-with-spaces.md)
- [A sync counts no equal edit once](sync-counts-no-equal-edit-once.md)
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
- [A follow-up move is no rival of Git's](a-follow-up-move-is-no-rival.md)
- [A held commit does not redo a dropped one beside it](a-held-commit-redoes-no-dropped-one.md)
- [A killed export's lock](a-killed-exports-lock.md)
- [A killed import leaves no file in a moved directory](a-killed-import-leaves-no-strays.md)
- [A large commit reuses a path](a-large-commit-reuses-a-path.md)
- [A late copy of a commit](a-late-copy-of-a-commit.md)
- [A link from Git is held whole](a-link-from-git-is-held-whole.md)
- [A merged export does not repeat Git's earlier commits](a-merged-export-repeats-no-commit.md)
- [A move that both sides made](a-move-that-both-sides-made.md)
- [A name that Git takes for `.git`](a-name-that-git-takes-for-its-own.md)
- [A new file follows a directory that Git has moved](a-new-file-follows-gits-move.md)
- [A rename on a side branch](a-rename-on-a-side-branch.md)
- [Git's revert on a busy file](a-revert-on-a-busy-file.md)
- [A side branch makes no second copy of a file that people have renamed](a-side-branch-and-a-file-that-people-renamed.md)
- [A tag that Git has moved](a-tag-that-git-has-moved.md)
- [A merged export is matched to its own files although their paths were reused](an-exports-files-under-reused-paths.md)
- [An import after a decided clash](an-import-after-a-decided-clash.md)
- [An import names the files that follow a move, and those that cannot](an-import-names-its-strays.md)
- [An import does not make an exported move again](an-import-redoes-no-exported-move.md)
- [An interrupted merge and a path that is used again](an-interrupted-merge-and-a-reused-path.md)
- [An interrupted merge under people's work](an-interrupted-merge-under-peoples-work.md)
- [Git's revert spares what others wrote inside its block](bot-spares-lines-inside-a-block-that-git-reverts.md)
- [Git's edit of its dropped file is held with all of that file](edit-of-a-dropped-file-is-held-whole.md)
- [Git's edit of dropped lines spares another's equal ones](edit-of-dropped-lines-spares-equal-ones.md)
- [An entry outlives a round trip through Git](entry-outlives-a-round-trip-through-git.md)
- [Exports after `bundle import`](exports-after-a-bundle.md)
- [Exports of two branches](exports-of-two-branches.md)
- [A file that is renamed back is imported twice](file-that-is-renamed-back-is-imported-twice.md)
- [Git's next commit after a merge by hand, or after an undo](git-commits-after-a-hand-merge-or-an-undo.md)
- [`git import` after `bundle import`](git-import-after-a-bundle.md)
- [Git's clash shows although it also changes Git's own new lines](gits-clash-shows-beside-its-own-lines.md)
- [Git's delete of a file that an export converted](gits-delete-of-a-converted-file.md)
- [Git's delete of a held line is not passed over](gits-delete-of-a-held-line.md)
- [Git's dropped file is not its rival](gits-dropped-file-is-not-its-rival.md)
- [Git's edit of a new file that was kept](gits-edit-of-a-kept-new-file.md)
- [Git's file at a path that a claim took](gits-file-at-a-claimed-path.md)
- [Git's held append finishes the last line](gits-held-append-finishes-the-last-line.md)
- [Git's held edit of a CRLF file stays small](gits-held-edit-keeps-crlf.md)
- [Git's held removal is of the line that stands](gits-held-removal-of-a-reverted-line.md)
- [Git's new file follows a directory that people have moved](gits-new-file-follows-a-move.md)
- [Git's removal of a line that people have moved is held](gits-removal-of-a-moved-line.md)
- [An import from Git lands no key file](import-lands-no-key-file.md)
- [An import repeats no line that lacked its newline](import-repeats-no-unfinished-line.md)
- [An import that a rule stopped loses no commit](import-that-a-rule-stopped-loses-no-commit.md)
- [An import that resumes after an export loses no commit](import-that-resumes-after-an-export-loses-no-commit.md)
- [Keeping all of Git's held commits doubles no line](keep-all-of-gits-held-commits.md)
- [Keeping Git's last held commit keeps its earlier ones](keeping-gits-last-commit.md)
- [Keeping Git's delete removes Git's lines](kept-delete-removes-gits-lines.md)
- [A line that Git moves in a list is not lost](line-that-git-moves-in-a-list-is-not-lost.md)
- [A mirror beside `git gc` lacks no object](mirror-beside-gc-lacks-no-object.md)
- [New rules for files that are exported already](new-rules-for-exported-files.md)
- [One like file is no move of a directory](one-like-file-is-no-move.md)
- [Git's edit of a busy file that was made in ogv](one-line-of-a-busy-file.md)
- [Git's revert of a kept block is held](revert-of-a-kept-block-is-held.md)
- [Submodules without the last import](submodules-without-the-last-import.md)
- [`text=auto` in an export](text-auto.md)
- [The file that Git's path means](the-file-that-gits-path-means.md)
- [The mirror gives each claim to its author](the-mirror-and-claims.md)
- [Squashes, stalled mirrors and the log of imported history](what-git-does-not-record.md)

### Decisions

- [A change of mode does not cost a file its path](a-change-of-mode-keeps-the-path.md)
- [A change over a large directory can be kept](a-change-over-a-large-directory-can-be-kept.md)
- [Keeping in a crowded conflict spares the lines beside it](a-crowded-keep-spares-lines-beside.md)
- [A decision does not double a file that was joined to another](a-decision-does-not-double-a-joined-file.md)
- [A decision that is made again takes nothing unseen](a-decision-made-again-takes-nothing-unseen.md)
- [A drop between an undo's steps loses nothing](a-drop-between-an-undos-steps-loses-nothing.md)
- [A held change names each author](a-held-change-names-each-author.md)
- [A chain that is kept is not called dropped](a-kept-chain-is-not-called-dropped.md)
- [A kept change gives a regular file again](a-kept-change-gives-a-regular-file-again.md)
- [A kept change has every edit of its new file](a-kept-change-has-every-edit-of-its-new-file.md)
- [A kept change has the paths that its author gave](a-kept-change-has-its-own-paths.md)
- [A kept change has a later move or delete of its new file](a-kept-change-has-later-names-of-its-new-file.md)
- [A kept decision names what it drops](a-kept-decision-names-what-it-drops.md)
- [A list needs no final newline](a-list-needs-no-final-newline.md)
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
- [A replace beside a splice keeps the order](a-replace-beside-a-splice-keeps-the-order.md)
- [A typed merge looks in the contested file](a-replace-looks-in-the-contested-file.md)
- [A second kept change finds the file that the first made](a-second-kept-change-finds-the-new-file.md)
- [A side says who deleted its lines](a-side-says-who-deleted-its-lines.md)
- [A side that is kept again has its lines](a-side-that-is-kept-again-has-its-lines.md)
- [A side that is kept again is kept whole](a-side-that-is-kept-again-is-kept-whole.md)
- [A splice beside a replace hits its own record](a-splice-beside-a-replace-hits-its-record.md)
- [A splice stays outside a replacement](a-splice-stays-outside-a-replacement.md)
- [A CRLF file that ends in a carriage return takes appends](a-trimmed-crlf-file-takes-appends.md)
- [A typed merge keeps a held deletion beside it](a-typed-merge-keeps-a-deletion-beside-it.md)
- [A typed merge takes no line from elsewhere](a-typed-merge-takes-no-line-from-elsewhere.md)
- [Adopting a held change's files](adopting-a-held-changes-files.md)
- [A concurrent edit beside a replace hits its own record](an-edit-beside-a-replace-hits-its-record.md)
- [An edit survives a swap on a partial read](an-edit-survives-a-swap-on-a-partial-read.md)
- [An edit survives a swap that also changes a field](an-edit-survives-a-swap-with-a-change.md)
- [A list entry that is built on a remade one lands](an-entry-on-a-remade-one-lands.md)
- [An undo keeps a line that two authors added](an-undo-keeps-a-line-that-both-added.md)
- [A side that has been undone offers no lines](an-undone-side-offers-no-lines.md)
- [The bot spares a line that a lost undo holds again](bot-spares-a-line-that-a-lost-undo-holds-again.md)
- [Bots with a tool double no line](bots-with-a-tool-double-no-line.md)
- [A change held for a binary list cannot be kept](change-held-for-a-binary-list-cannot-be-kept.md)
- [A change over a dropped one takes no half of another](change-over-a-dropped-one-takes-no-half-of-another.md)
- [A change that is held again can be merged](change-that-is-held-again-can-be-merged.md)
- [A decision that is made again brings back no deleted line](decision-made-again-brings-back-no-deleted-line.md)
- [A decision that is made again takes no half of another change](decision-made-again-takes-no-half-of-another.md)
- [A deletion survives a repeated decision](deletion-survives-a-repeated-decision.md)
- [Each held new file has its own conflict](each-held-new-file-has-its-own-conflict.md)
- [Each merged file of a working copy is checked](each-merged-file-of-a-copy-is-checked.md)
- [A new record in a deleted one's place](edit-follows-no-new-record-in-its-place.md)
- [An edit of a list's entry is not taken for a new entry](edited-list-entry-is-not-doubled.md)
- [Edits on a dropped change are all listed](edits-on-a-dropped-change-are-all-listed.md)
- [Entries beside an edited heading read alike everywhere](entries-beside-an-edited-heading-read-alike-everywhere.md)
- [A held delete spares others' lines in a file that has been kept](held-delete-spares-lines-of-a-kept-file.md)
- [Keeping all adds no final newline](keep-all-adds-no-final-newline.md)
- [Keeping all doubles no first line after a byte-order mark](keep-all-doubles-no-first-line-after-a-bom.md)
- [Keep-all leaves out a line that its author deleted](keep-all-leaves-a-deleted-line-out.md)
- [Keep-all of a second change removes the line that it deleted](keep-all-of-a-second-change-removes-its-line.md)
- [Keeping all omits a replaced line that was held again](keep-all-omits-a-replaced-line-that-was-held-again.md)
- [Keeping all spares lines that an earlier decision kept](keep-all-spares-lines-that-an-earlier-decision-kept.md)
- [Keep-all takes a held move of many files](keep-all-takes-a-wide-move.md)
- [A keep loses no line that was moved from another file](keep-loses-no-line-moved-from-another-file.md)
- [A keep loses no moved line whose text the file has twice](keep-loses-no-moved-line-that-the-file-has-twice.md)
- [A keep that was seen between an undo's steps loses nothing](keep-seen-between-an-undos-steps-loses-nothing.md)
- [Keeping a copy's last land gives its file](keeping-a-copys-last-land-gives-its-file.md)
- [Keeping all doubles no line of a changed block](keeping-all-doubles-no-line-of-a-changed-block.md)
- [Keeping all doubles no line that was landed again](keeping-all-doubles-no-line-that-was-landed-again.md)
- [Keeping all evicts no file for a directory](keeping-all-evicts-no-file-for-a-directory.md)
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
- [A list entry lands at level 0](level-0-list-entry-lands.md)
- [List entries land when notices overflow](list-entries-land-when-notices-overflow.md)
- [A list entry waits beside a removal that a heal has displaced](list-entry-beside-a-displaced-removal-lands.md)
- [A merge tool gets no joined lines](merge-tool-gets-no-joined-lines.md)
- [A merge tool puts no markers in the tree](merge-tool-puts-no-markers-in-the-tree.md)
- [Merged files keep the edits that landed since the look](merged-files-keep-edits-since-the-look.md)
- [`--mine` has a delete or a new file that is in the tree](mine-has-a-delete-in-the-tree.md)
- [An outcome that is read during a decision is consistent](outcome-during-a-decision-is-consistent.md)
- [A second keep against one rival spares the first kept line](second-keep-against-one-rival-spares-the-first-kept-line.md)
- [A second keep spares the first against a removal](second-keep-spares-the-first-against-a-removal.md)
- [A side that is kept at the third try has all its lines](side-kept-at-the-third-try-has-all-its-lines.md)
- [A taken change evicts no file that it moves](taken-change-evicts-no-file-that-it-moves.md)
- [A tool doubles no line that rival decisions put in different places](tool-doubles-no-line-that-rival-decisions-ordered.md)
- [A tool is shown the lines that both decisions kept](tool-is-shown-the-lines-that-both-decisions-kept.md)
- [Two authors who each drop their own edit leave a side](two-drops-leave-a-side.md)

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

- [A saved undo is not reported as too large](a-saved-undo-is-not-too-large.md)
- [An earlier undo counts whenever it stands](an-earlier-undo-counts-whenever-it-stands.md)
- [Any undo moves a directory back](any-undo-moves-a-directory-back.md)
- [An undo by author follows a new file that was held again and moved](author-undo-follows-a-moved-file.md)
- [An undo does not join a binary to text](binary-is-not-joined-to-text.md)
- [A chain that two decisions dropped is held again whole](chain-across-two-drops-is-held-again.md)
- [A delete can be undone after its restore was](delete-is-undone-after-its-restore-was.md)
- [Deleted neighbours come back in their order](deleted-neighbours-return-in-order.md)
- [A deletion is undone after an older client's redo](deletion-is-undone-after-an-older-clients-redo.md)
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
- [What a merge removed by itself stays out](line-that-a-merge-removed-stays-out.md)
- [Undoing a held change says that a held line which it removed stays out](line-under-a-held-change-returns.md)
- [Lines return around a kept block as its writer had them](lines-return-around-a-kept-block.md)
- [A link is not restored with a document's lines](link-is-not-restored-with-a-documents-lines.md)
- [A line that is merged from a held delete's change keeps its author](merged-line-of-a-held-undo-keeps-its-author.md)
- [A moved line outlives an older client's undo and redo](moved-line-outlives-an-older-clients-redo.md)
- [A new file that is held again is its author's](new-file-held-again-is-its-authors.md)
- [A new file does not follow a directory move that was undone](new-file-ignores-an-undone-move.md)
- [A new file stays held when its decision is undone twice](new-file-stays-held-when-its-decision-is-undone-twice.md)
- [Undoing the newest edit first keeps the order of lines](newest-first-keeps-the-order.md)
- [An older client's undo of something else is no redo](older-clients-undo-is-no-redo.md)
- [An undo keeps the order of lines where the final newline is missing](order-holds-with-no-final-newline.md)
- [An undo by path follows a file that has moved since](path-undo-follows-a-moved-file.md)
- [A redo of a kept change returns only a part](redo-of-a-kept-change-returns-only-a-part.md)
- [A redo that crosses the undo of a decision takes the rival's lines out](redo-that-crosses-a-decisions-undo.md)
- [A restored file has the edits that stand](restored-file-has-the-edits-that-stand.md)
- [Restored lines keep their order beside a decision's](restored-lines-keep-their-order.md)
- [An undo's result names the lines that it removes at a wanted path](result-names-lines-removed-at-a-wanted-path.md)
- [Rivals that are held again have their own ids](rivals-held-again-have-their-own-ids.md)
- [A second undo leaves out what the first did](second-undo-leaves-out-what-the-first-did.md)
- [A second undo of a restoring decision is not held](second-undo-of-a-restoring-decision-is-not-held.md)
- [A second undo says again that its file is deleted](second-undo-says-that-the-file-is-deleted.md)
- [A second undo spares a later decision](second-undo-spares-a-later-decision.md)
- [A second undo spares a later delete](second-undo-spares-a-later-delete.md)
- [A second undo spares a later move](second-undo-spares-a-later-move.md)
- [A side shows a line once that an undo put back beside an entry](side-shows-a-line-once-that-an-undo-put-back-beside-an-entry.md)
- [A taken path does not stop the undo of a file's lines](taken-old-path-does-not-stop-lines.md)
- [Two large changes are held again as two](two-large-changes-are-held-again-as-two.md)
- [Text that was typed back is not doubled](typed-back-lines-are-not-doubled.md)
- [An undo brings back the file that a kept one replaced](undo-brings-back-the-file-that-a-kept-one-replaced.md)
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
- [The undo of a join gives the path back to the file that had it](undo-of-a-join-gives-the-path-back-to-its-holder.md)
- [Undoing a line does not delete its file](undo-of-a-line-leaves-an-empty-file.md)
- [Undoing a file that won a path brings back the one that lost it](undo-of-a-paths-winner-is-not-silent.md)
- [Undoing a file that was kept at a raced path brings back the other](undo-of-a-raced-paths-winner-brings-back-the-loser.md)
- [Undoing a restore spares others' lines, whatever the clocks say](undo-of-a-restore-spares-others-lines.md)
- [The undo of a restore splits changes that land at that moment](undo-of-a-restore-splits-changes.md)
- [Undoing a side that was kept at the second try restores its rival](undo-of-a-side-kept-at-second-try-restores-its-rival.md)
- [The undo of an undo is exact](undo-of-an-undo-is-exact.md)
- [Undoing an undo restores a link](undo-of-undo-restores-a-link.md)
- [An undo sees what left no mark at its lines](undo-sees-the-latest-edits.md)
- [An undo spares a line that was kept 300 edits ago](undo-spares-a-line-kept-300-edits-ago.md)
- [An undo spares a line that a later decision kept](undo-spares-a-line-that-a-later-decision-kept.md)
- [An undo traces only the undos that left a mark](undo-traces-only-undos-that-left-a-mark.md)
- [Undo works once old clients are refused](undo-works-once-old-clients-are-refused.md)
- [Undoing a drop holds a chain of edits again as a chain](undone-drop-keeps-a-chain.md)
- [Undoing a late decision that was kept says what stays](undone-late-decision-gives-back-its-drop.md)
- [Lines that were undone stay out](undone-lines-stay-out.md)
- [An undone removal stays undone when its keep is redone](undone-removal-stays-undone-when-its-keep-is-redone.md)
- [Undos had no place, or no record, in some files](undos-list-no-targets-in-a-kept-new-file.md)
- [Undos out of order split a held change](undos-out-of-order-split-a-held-change.md)
- [Undoing a drop holds the work on a new file again](work-on-a-new-file-is-held-again.md)

### Clients

- [A change in flight is left to its own program](a-change-in-flight-is-left-to-its-program.md)
- [A dropped change is not reported as in the tree](a-dropped-change-is-held.md)
- [A dry run sees a taken path and a moved directory](a-dry-run-sees-taken-paths.md)
- [A failed command names what it has landed](a-failure-names-what-it-landed.md)
- [A file's token is not newer than its text](a-files-token-is-not-newer-than-its-text.md)
- [A move is not lost beside a write](a-move-is-not-lost-beside-a-write.md)
- [An asynchronous watch delivers however often it is polled](a-polled-watch-delivers.md)
- [Renaming a word finds it beside any punctuation](a-rename-finds-every-word.md)
- [A repeat is answered after other calls have confirmed it](a-repeat-is-answered-after-other-calls.md)
- [A stranger at one address does not stop a client](a-stranger-at-one-address.md)
- [An edit of a file that waits for its path is held](an-edit-of-a-file-without-a-path-is-held.md)
- [An unconfirmed request does not answer a different one](an-old-request-does-not-answer-a-new-one.md)
- [An outcome that could not be read is not called landed](an-unknown-outcome-is-not-landed.md)
- [Building on a change keeps the bytes of a large file](building-on-a-large-file.md)
- [Clients leave a process that has been replaced](clients-leave-a-replaced-process.md)
- [Two equal changes in one millisecond are two](equal-changes-have-different-ids.md)
- [A draft's `foreseen` is true of its operations](foreseen-is-of-the-drafted-operations.md)
- [Forked workers make different keys](forked-workers-make-different-keys.md)
- [An HTTP append keeps CRLF](http-append-keeps-crlf.md)
- [An entry in a list holds no change that is drafted over HTTP](http-list-entry-holds-nothing.md)
- [A land of a shared client is saved once](land-of-a-shared-client-is-saved-once.md)
- [MCP does not book a change to another conversation's version](mcp-books-a-change-to-its-own-reader.md)
- [MCP does not merge an edit into an equal one that it never showed](mcp-counts-equal-edits-twice.md)
- [An MCP decision drops only what was shown](mcp-decides-only-what-it-showed.md)
- [An MCP decision does not keep a line that its content leaves out](mcp-decides-with-the-given-content.md)
- [MCP does not edit another record after an unseen swap](mcp-edits-the-record-that-was-shown.md)
- [MCP keeps a deletion at the edge of a page](mcp-keeps-a-deletion-at-a-pages-edge.md)
- [MCP keeps encodings in decisions and renames](mcp-keeps-encodings.md)
- [MCP notes a cancellation before the next call](mcp-notes-cancellations-in-order.md)
- [Pages of conflicts skip none that are open](mcp-pages-of-conflicts.md)
- [Pages of paths go on after any name](mcp-pages-of-paths.md)
- [MCP tells a new call from the repeat of a cancelled one](mcp-tells-a-new-call-from-a-repeat.md)
- [An MCP `write` after a move of its directory makes a new file](mcp-write-after-moving-a-directory.md)
- [An MCP `write` does not follow a move unasked](mcp-write-at-a-path-that-a-file-has-left.md)
- [MCP conversations do not erase each other's writes](mcp-writes-do-not-erase-each-other.md)
- [`/v1/outcome` answers at the cut that it is given](outcome-at-a-cut.md)
- [Replacing everywhere lists only the places that it missed](replace-everywhere-lists-only-misses.md)
- [`resolve --once` finishes behind a closed pipe](resolve-finishes-behind-a-closed-pipe.md)
- [Every interface refuses the secrets that a working copy does](secrets-in-every-interface.md)
- [A look at one directory shows no move of another](unrelated-look-leaves-no-new-file-behind.md)
- [A wait keeps to its timeouts](wait-keeps-to-its-timeout.md)
- [The web page names what its decision left](web-page-names-a-line-that-its-decision-leaves-twice.md)

### Crashes and limits

- [A conflict beside much later text can be read](a-conflict-beside-much-text-can-be-read.md)
- [A hot file's conflict fits the client's memory](a-hot-conflict-fits-the-clients-memory.md)
- [A hot file's conflict fits the node's memory](a-hot-conflict-fits-the-nodes-memory.md)
- [Edits that multiply lines are refused](backup-with-many-copies-restores.md)
- [A bad rule stops no node](bad-rule-stops-no-node.md)
- [Downloads that have begun finish](begun-downloads-finish.md)
- [A claim's receipt proves no parent](claim-receipt-proves-no-parent.md)
- [Connections leave files for the disk](connections-leave-files-for-the-disk.md)
- [A copy of one of two blobs gives that blob](copy-of-one-of-two-blobs-gives-that-blob.md)
- [An edit of a note reads alike everywhere](edit-of-a-note-reads-alike-everywhere.md)
- [A false blob stops only its file](false-blob-stops-only-its-file.md)
- [A full log disk stops no node](full-log-disk-stops-no-node.md)
- [An idle node takes a large post](idle-node-takes-a-large-post.md)
- [The log works after wide changes](log-works-after-wide-changes.md)
- [A long author name is refused](long-author-name-is-refused.md)
- [A long chain of held edits is no quick read](long-chain-is-no-quick-read.md)
- [An odd claim breaks no list](odd-claim-breaks-no-list.md)
- [An edit of an older format across a seam reads alike everywhere](older-format-edit-across-a-seam-reads-alike-everywhere.md)
- [An image that differs from its track stops no node](older-format-edit-across-a-seam-stops-no-node.md)
- [A read of copied text stops no node](read-of-copied-text-stops-no-node.md)
- [Readers of large files fit in memory](readers-of-large-files-fit-in-memory.md)
- [Readers of one large file fit in memory](readers-of-one-large-file-fit-in-memory.md)
- [Repeated directory moves are refused](repeated-directory-moves-are-refused.md)
- [A slow download finishes](slow-download-finishes.md)
- [A small node serves binaries](small-node-serves-binaries.md)
- [Stored copies replay in little memory](stored-copies-replay-in-little-memory.md)
- [Unread answers fit in memory](unread-http-answers-fit-in-memory.md)
- [A log that nobody reads stops no node](unread-log-stops-no-node.md)

### Keys

- [An agent cannot take a colleague's name](agent-cannot-take-a-colleagues-name.md)
- [A change applies once across a renewal](change-applies-once-across-a-renewal.md)
- [A claim is not published and voided in one call](claim-is-not-published-and-voided-at-once.md)
- [A clock's step does not change which keys work](clock-step-does-not-change-expiry.md)
- [A cluster recovers from the revocation of its nodes' key](cluster-recovers-from-its-revoked-key.md)
- [A copy lands after a renewal while a node is down](copy-lands-after-a-renewal-while-a-node-is-down.md)
- [A cut-off node does not call a renewed key expired](cut-off-node-does-not-call-a-renewed-key-expired.md)
- [A draft with a decision lands no key file](draft-with-a-decision-lands-no-key-file.md)
- [Every change is in the log](every-change-is-in-the-log.md)
- [An import from a restored copy can be mended](import-from-a-copy-spares-the-nodes-key.md)
- [An import leaves the old cluster's key out](import-leaves-the-old-clusters-key-out.md)
- [Keeping a last land keeps those before a renewal](keeping-a-last-land-keeps-those-before-a-renewal.md)
- [A land applies once across a renewal in a cut](land-applies-once-across-a-renewal-in-a-cut.md)
- [A limited key cannot drop a move into its paths](limited-key-cannot-drop-a-move-in.md)
- [A limited key cannot evict a file above its path](limited-key-cannot-evict-a-file-above.md)
- [A limited key cannot publish after a move out of its paths](limited-key-cannot-publish-after-a-move-out.md)
- [MCP follows a widened key](mcp-follows-a-widened-key.md)
- [A key that is granted again is widened, or the grant is refused](narrowed-key-is-narrowed-or-refused.md)
- [One of two equal tags wins](one-of-two-equal-tags-wins.md)
- [One tag wins while a node is down](one-tag-wins-while-a-node-is-down.md)
- [A refused write does not land after a renewal](refused-write-does-not-land-after-a-renewal.md)
- [A refused write does not land while a node is silent](refused-write-does-not-land-while-a-node-is-silent.md)
- [A renewed agent stops with its sponsor](renewed-agent-stops-with-its-sponsor.md)
- [A renewed key is told it expired while a region is lost](renewed-key-is-told-it-expired-while-a-region-is-lost.md)
- [A renewed key keeps its conflicts](renewed-key-keeps-its-conflicts.md)
- [A renewed key sends its unconfirmed commands](renewed-key-sends-its-unconfirmed-undo.md)
- [A renewed person keeps MCP and her agents](renewed-person-keeps-mcp-and-agents.md)
- [Revoking a sponsor's agents in a cut is no success](revoke-sponsor-in-a-cut-is-no-success.md)
- [A sponsor is a person](revoke-sponsor-stops-an-agents-workers.md)
- [Revoking a sponsor's agents passes over expired ones](revoking-a-sponsors-agents-passes-over-expired-ones.md)
- [Revoking the founder stops no edit](revoking-the-founder-stops-no-edit.md)
- [A running client sees its renewal](running-client-sees-its-renewal.md)
- [A running MCP server follows a renewal](running-mcp-follows-a-renewal.md)
- [A write is not refused for good while it can still land](send-is-not-refused-before-a-renewal-in-a-cut.md)
- [A client that signs and sends sees its renewal](signing-client-sees-its-renewal.md)
- [A sponsor cannot renew an agent that her lead has granted](sponsor-renews-her-leads-agent.md)
- [A tag is saved with its cut](tag-is-saved-with-its-cut.md)
- [A widened key keeps its conflicts](widened-key-keeps-its-conflicts.md)
- [A widened key publishes its unconfirmed land](widened-key-publishes-its-unconfirmed-land.md)

### Backups

- [A kept file follows a move after an import of a backup](a-kept-file-follows-a-move-after-an-import.md)
- [Accepting a loss spares packs that have turned up](accept-loss-spares-found-packs.md)
- [Accepting a loss spares later sound work](accept-loss-spares-later-sound-work.md)
- [Adding nodes keeps the settings of the others](add-keeps-the-data-setting.md)
- [The advice for an old copy undoes no rescued work](advice-for-an-old-copy-undoes-no-rescued-work.md)
- [The authority and the layout are enough](authority-and-layout-are-enough.md)
- [A backup brings back a revoked agent's lost work](backup-brings-back-a-revoked-agents-lost-work.md)
- [A working copy recovers after an old disk](copy-recovers-after-an-old-disk.md)
- [A damaged pack does not stop the start](damaged-pack-does-not-stop-the-start.md)
- [The directory works after snapshots](directory-works-after-snapshots.md)
- [An empty disk starts after accepted damage](empty-disk-starts-after-accepted-damage.md)
- [An export at a leaf spares the backup](export-at-a-leaf-spares-the-backup.md)
- [An export follows a link](export-follows-a-link.md)
- [A lost pack stops exports](export-with-lost-packs-spares-the-backup.md)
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
- [An import and a rescue keep the ends of packs](import-keeps-the-ends-of-packs.md)
- [An import leaves no Void for later](import-leaves-no-void-for-later.md)
- [An import passes a key that was granted again](import-passes-a-key-that-was-granted-again.md)
- [An import passes a raise of the level](import-passes-a-raise-of-the-level.md)
- [An import passes a raise that was made under load](import-passes-a-raise-under-load.md)
- [An import passes a sponsor's prompt revocation](import-passes-a-sponsors-prompt-revocation.md)
- [An import passes the old cluster's holds](import-passes-the-old-clusters-hold.md)
- [An import stops at a revoked key that was renewed](import-stops-at-a-revoked-key-that-was-renewed.md)
- [A kept file follows an older move after an import](kept-file-follows-an-older-move-after-an-import.md)
- [A change from before a loss lands or is refused](key-lands-after-an-undo-during-a-loss.md)
- [A landed change waits for its rescue](landed-change-waits-for-its-rescue.md)
- [A late disk spoils no token](late-disk-spoils-no-token.md)
- [A later admin can accept a loss](later-admin-can-accept-a-loss.md)
- [A later admin can take over a rescue](later-admin-can-take-over-a-rescue.md)
- [A leaf writes after a loss is accepted](leaf-writes-after-accept-loss.md)
- [A lone node misses its newest log](lone-node-misses-its-newest-log.md)
- [New parent directories are synced](new-parent-directories-are-synced.md)
- [No work is taken under a damage alarm](no-work-is-taken-under-a-damage-alarm.md)
- [A repaired pack raises an alarm](repaired-pack-raises-an-alarm.md)
- [A repeated import keeps landed changes](repeated-import-keeps-landed-changes.md)
- [A seat can be replaced after another has restarted](replace-works-after-a-restart.md)
- [A replaced node drops the old machine's monitor](replaced-node-drops-the-old-machines-monitor.md)
- [A rescue holds no change that clashes with nothing](rescue-holds-no-change-that-clashes-with-nothing.md)
- [A rescue is whole beside a cut-off node](rescue-is-whole-beside-a-cut-off-node.md)
- [A rescue keeps a void](rescue-keeps-a-void.md)
- [A rescue keeps the work after a held edit](rescue-keeps-work-after-a-held-edit.md)
- [A rescue keeps later work when an upgrade's grant is lost](rescue-keeps-work-when-an-upgrades-grant-is-lost.md)
- [A rescue leaves an admin](rescue-leaves-an-admin.md)
- [A rescue passes the revocation of a lost agent](rescue-passes-the-revocation-of-a-lost-agent.md)
- [A restore and an import keep a change that was landing](restore-and-import-keep-a-landing-change.md)
- [A restore decides no old conflict](restore-decides-no-old-conflict.md)
- [A restored cluster misses its data](restored-cluster-misses-its-data.md)
- [A revoked admin stays out during a rescue](revoked-admin-stays-out-during-a-rescue.md)
- [A revoked key stays out during a rescue](revoked-key-stays-out-during-a-rescue.md)
- [An edit that is saved again keeps its hold](saved-again-edit-keeps-its-hold.md)
- [A second loss is accepted](second-loss-is-accepted.md)
- [A slow export spares a newer backup](slow-export-spares-a-newer-backup.md)
- [A stopped import keeps revocations](stopped-import-keeps-revocations.md)
- [Surviving work is backed up after a loss](surviving-work-is-backed-up-after-a-loss.md)
- [Following a restore keeps an unconfirmed land](sync-restored-keeps-an-unconfirmed-land.md)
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
- [Adding nodes does not stop claims](add-does-not-stop-claims.md)
- [Any sound neighbour takes a search](any-sound-neighbour-takes-a-search.md)
- [Binary files land when old clients are refused](binary-files-land-when-old-clients-are-refused.md)
- [A busy node waits only once for the other side of a cut](busy-node-waits-once-in-a-cut.md)
- [Copying back fits in memory](copying-back-fits-in-memory.md)
- [A cut-off region writes with a stranded pack](cut-off-region-writes-with-a-stranded-pack.md)
- [Edits go on while a node's own group is down](edits-go-on-while-the-own-group-is-down.md)
- [A full group can be retired](full-group-can-be-retired.md)
- [A full node checks stale edits after an add](full-node-checks-stale-edits-after-add.md)
- [A full node follows a retire](full-node-follows-a-retire.md)
- [A full node refuses revoked keys after an add](full-node-refuses-revoked-keys-after-add.md)
- [A global group within one region loses work with it](group-within-one-region.md)
- [The half with most seats of the first group writes](half-with-most-seats-of-the-first-group-writes.md)
- [An idle client lands whole after an upgrade](idle-client-lands-whole-after-upgrade.md)
- [A large region can be replaced](large-region-can-be-replaced.md)
- [A leaf with an old layout starts](leaf-with-an-old-layout-starts.md)
- [A node that restarts in a cut serves](node-restarted-in-a-cut-serves.md)
- [A node restarts with a stranded pack](node-restarts-with-a-stranded-pack.md)
- [One broken link stops no search](one-broken-link-stops-no-search.md)
- [A seat is ready before it can vote on a layout](ready-seat-cannot-vote-yet.md)
- [A region catches up on a slow link](region-catches-up-on-a-slow-link.md)
- [A retired hub knows saved parents](retired-hub-knows-saved-parents.md)
- [Shards outlive their replica group](shards-are-served-with-a-node-down-in-each-region.md)
- [Shards move when all their nodes are down](shards-move-when-all-their-nodes-are-down.md)
- [The smaller of two regions can be replaced](smaller-of-two-regions-can-be-replaced.md)
- [A stand-in serves in a cut](stand-in-serves-in-a-cut.md)
- [A level that a client was told of is admitted](told-level-is-admitted.md)
- [Two broken links stop no search](two-broken-links-stop-no-search.md)
- [Unasked layouts meet an older node's quorum](unasked-layouts-meet-an-older-quorum.md)
- [A view in a cut retries a near holder](view-in-a-cut-retries-a-near-holder.md)
- [A view is rebuilt from many streams](view-is-rebuilt-from-many-streams.md)
- [A view is opened again only after its compaction](view-is-reopened-after-its-compaction.md)
- [A wiped seat does not flicker](wiped-seat-does-not-flicker.md)
- [Wiped seats are not ready while they copy](wiped-seats-are-not-ready-while-they-copy.md)

### Whole changes

- [A copy knows its own kept move](a-copy-knows-its-kept-move.md)
- [A decision evicts no file](a-decision-evicts-no-file.md)
- [A draft over HTTP says which directory moves it has seen](a-draft-says-which-moves-it-has-seen.md)
- [A follow-up move looks again](a-follow-up-move-looks-again.md)
- [A change is kept only once its deleted file can have its path](a-kept-change-waits-for-its-path.md)
- [A kept file follows no move that was undone](a-kept-file-follows-no-undone-move.md)
- [A directory move that is kept counts as one](a-kept-move-is-a-move.md)
- [A kept move lists what it takes along](a-kept-move-lists-what-it-takes.md)
- [A directory move over HTTP lands beside a new file](a-move-over-http-lands-beside-a-new-file.md)
- [A new file stays behind a move on the other side of a cut](a-new-file-across-a-cut-stays-behind.md)
- [A new file follows a move that is landing](a-new-file-follows-a-landing-move.md)
- [A new file follows a move while a region is silent](a-new-file-follows-while-a-region-is-silent.md)
- [A signed file ignores its signer's own move](a-signed-file-ignores-its-signers-move.md)
- [A subdirectory has one vote](a-subdirectory-has-one-vote.md)
- [A directory move with `--each-file` is recorded](an-each-file-move-is-recorded.md)
- [An older client is not refused at its Publish](an-older-client-is-not-refused-at-its-publish.md)
- [An unsent move excuses only itself](an-unsent-move-excuses-only-itself.md)
- [A busy list holds a change](busy-list-holds-a-change.md)
- [A change is whole after a heal takes its file](change-is-whole-after-a-heal-takes-its-file.md)
- [A change is whole after a missed notice](change-is-whole-after-a-missed-notice.md)
- [A change is whole after a void deletes its file](change-is-whole-after-a-void-deletes-its-file.md)
- [A change is whole after a void takes its path](change-is-whole-after-a-void-takes-its-path.md)
- [A change is whole after losing a path](change-is-whole-after-losing-a-path.md)
- [A change is whole while a third region is down](change-is-whole-while-a-third-region-is-down.md)
- [A change that is kept on both sides of a cut](change-kept-on-both-sides-of-a-cut.md)
- [A change lands promptly beside a group with no majority](change-lands-promptly-beside-a-group-with-no-majority.md)
- [A change that is built on a voided one is whole](change-on-a-voided-one-is-whole.md)
- [Only a claim's own region takes its publish](change-published-beyond-a-cut-stays.md)
- [A change that fails over in a cut stays](change-that-fails-over-in-a-cut-stays.md)
- [A change that lands at home in a cut stays](change-that-lands-at-home-in-a-cut-stays.md)
- [A change with no home is refused, whoever is asked](change-with-no-home-is-refused-whoever-is-asked.md)
- [A conditional change lands when its region stops answering](conditional-change-lands-when-its-region-stops-answering.md)
- [A cut-off claim blocks nothing](cut-off-claim-blocks-nothing.md)
- [A dead claim blocks nothing in a cut](dead-claim-blocks-nothing-in-a-cut.md)
- [A dead claim is voided after an accepted loss](dead-claim-is-voided-after-an-accepted-loss.md)
- [A dead client's failed condition leaves no conflict](dead-clients-failed-condition-leaves-no-conflict.md)
- [A decision just after a heal splits a later change](decision-just-after-a-heal-splits-a-later-change.md)
- [A decision or a posted change that fails over in a cut stays](decision-or-posted-change-that-fails-over-stays.md)
- [A drop is not voided with its file](drop-is-not-voided-with-its-file.md)
- [A lone delete with `each_file` splits no change](each-file-delete-splits-no-change.md)
- [A lone file's edit and move are one, with `each_file` too](each-file-edit-and-move-are-one.md)
- [With `each_file`, a file among several is held whole](each-file-holds-a-file-whole.md)
- [A node that wakes hands no stale edit to a hub](edit-from-a-frozen-node-always-gives-way.md)
- [An entry in a former list splits no change](entry-in-a-former-list-splits-no-change.md)
- [A failed condition is told without a hang](failed-condition-is-told-at-once.md)
- [A failed condition leaves no conflict](failed-condition-leaves-no-conflict.md)
- [The first edit to land stays after a split network](first-to-land-stays-after-a-split.md)
- [An edit that is passed on is not sealed after a freeze](handed-edit-is-not-sealed-after-a-freeze.md)
- [A heal holds changes for their list entries](heal-holds-changes-for-their-list-entries.md)
- [A heal is not taken for a stall](heal-is-not-taken-for-a-stall.md)
- [Held changes leave no list entries](held-changes-leave-no-list-entries.md)
- [A condition holds across a cut](if-unchanged-holds-across-a-cut.md)
- [A condition sees a last-moment edit](if-unchanged-sees-a-last-moment-edit.md)
- [An image names the rivals that its track does](image-names-the-rivals-that-its-track-does.md)
- [A new directory spares an edited file](imported-directory-spares-an-edited-file.md)
- [Keeping a later change lands an earlier list entry](keeping-a-later-change-lands-an-earlier-list-entry.md)
- [A kept change takes no half of one that is held again](kept-change-takes-no-half-of-one-held-again.md)
- [A kept change takes no half of the one under it](kept-change-takes-no-half-of-the-one-under-it.md)
- [A conditional change that was kept is not called unsaved](kept-conditional-change-is-not-called-unsaved.md)
- [A kept fix of a list entry splits a held change](kept-fix-of-a-list-entry-splits-a-held-change.md)
- [A kept undo adds a held list entry](kept-undo-adds-a-held-list-entry.md)
- [A landed change can be sent again](landed-change-can-be-sent-again.md)
- [A late edit gives way after an outage](late-edit-gives-way-after-an-outage.md)
- [A late edit gives way while a region is down](late-edit-gives-way-while-a-region-is-down.md)
- [An edit that is saved late gives way](late-edit-gives-way.md)
- [A late edit of a list gives way](late-edit-of-a-list-gives-way.md)
- [A late hold spares a landed edit](late-hold-spares-a-landed-edit.md)
- [A late void spares a landed change](late-void-spares-a-landed-change.md)
- [List entries hold no change at a heal](list-entries-hold-no-change-at-a-heal.md)
- [List entries land in a long cut](list-entries-land-in-a-long-cut.md)
- [A list entry beside a voided one lands](list-entry-beside-a-voided-one-lands.md)
- [A list entry is not doubled between attempts](list-entry-is-not-doubled-between-attempts.md)
- [A list entry stays above one that a node has kept](list-entry-stays-above-a-kept-one.md)
- [A new file follows a move as a cut begins](new-file-follows-a-move-as-a-cut-begins.md)
- [A new file follows Git's move after a delete](new-file-follows-gits-move-after-a-delete.md)
- [One of two rivals survives a heal](one-of-two-rivals-survives-a-heal.md)
- [A paused wide change displaces nothing](paused-wide-change-displaces-nothing.md)
- [A publish abroad tells the claim's region](publish-abroad-tells-the-claims-region.md)
- [A list entry that is made again is checked](remade-list-entry-is-checked.md)
- [A revoked sender is not told that its change has landed](revoked-sender-is-not-told-landed.md)
- [Rival decisions leave a change whole](rival-decisions-leave-a-change-whole.md)
- [A saved change gets no final error](saved-change-gets-no-final-error.md)
- [A send after a cancel lands](send-after-a-cancel-lands.md)
- [A signed change's new file does not stay behind in a moved directory](signed-file-is-held-by-a-later-move.md)
- [A slow claim waits for a younger rival](slow-claim-waits-for-a-younger-rival.md)
- [Stale edits are held after a freeze](stale-edits-are-held-after-a-freeze.md)
- [Stale edits are held behind a backlog](stale-edits-are-held-behind-a-backlog.md)
- [A stalled publish gives way](stalled-publish-gives-way.md)
- [A stalled publish meets no late void](stalled-publish-meets-no-late-void.md)
- [Of two regions, only one writes in a cut](two-global-regions-displace-nothing-in-a-cut.md)
- [Two senders both hear that a change has landed](two-senders-both-hear-landed.md)
- [An upgrade voids no old change](upgrade-voids-no-old-change.md)
- [A list entry that a node has kept outlives its voided change](voided-change-leaves-no-kept-list-entry.md)
- [A change that loses at a heal leaves no list entry](voided-change-leaves-no-list-entry.md)
- [The winner of a cut is not voided](winner-of-a-cut-is-not-voided.md)
- [The winner of a cut outlasts a pause at the heal](winner-of-a-cut-outlasts-a-pause.md)
- [A withdrawn change is not called saved](withdrawn-change-is-not-called-saved.md)

### Watches and history

- [A list has a change that has just been voided](a-list-has-every-open-change.md)
- [A list tells of a held change with all its files](a-list-tells-a-held-change-whole.md)
- [A listed contender can be kept by its id](a-listed-contender-can-be-kept.md)
- [The log of a directory at a tag stays as it is](a-log-at-a-tag-stays.md)
- [A name is found in any case beside a pattern](a-name-beside-a-pattern.md)
- [A quiet HTTP watch gives the token of its last look](a-quiet-watch-gives-a-new-token.md)
- [A retry does not show as new](a-retry-is-not-new.md)
- [A time names no later work](a-time-has-no-later-work.md)
- [A time has the commits that were rebased](a-time-has-rebased-commits.md)
- [An exact list of conflicts stays the same](an-exact-list-stays-the-same.md)
- [The start of an id is not taken for an age](an-id-is-not-taken-for-an-age.md)
- [Clients without retries wait their turn](clients-without-retries-wait-their-turn.md)
- [A cluster stays slow after a burst](cluster-stays-slow-after-a-burst.md)
- [Contenders have one order at one token](contenders-have-one-order.md)
- [A watch that has ended holds nothing](ended-watches-hold-nothing.md)
- [An exact list of a decided change stays](exact-list-of-a-decided-change-stays.md)
- [`find` goes by letters, and not by bytes](find-goes-by-letters.md)
- [`grep` searches up to a very long line](grep-searches-up-to-a-long-line.md)
- [An HTTP watch fails during an upgrade](http-watch-fails-during-an-upgrade.md)
- [A list names each rival of a held change](list-names-each-rival-of-a-held-change.md)
- [Lists and notices that were put together from two looks](lists-and-notices-between-two-looks.md)
- [The log marks a withdrawn change](log-marks-a-withdrawn-change.md)
- [`--mine` has each conflict that names an edit of yours](mine-has-edits-in-the-tree.md)
- [`--mine` has the file that is in the way of one that follows a move](mine-has-the-rival-of-a-followed-file.md)
- [The pages of a log are the whole log](pages-of-a-log-are-the-whole-log.md)
- [Python's watchers catch up without bringing the cluster down](python-watchers-catch-up-cheaply.md)
- [A view that is built again tells no old news](rebuilt-view-tells-no-old-news.md)
- [An author hears of removed lines, however much they have written since](removals-are-told-after-a-wide-change.md)
- [Replicas list the same conflicts at a past token](replicas-list-the-same-past-conflicts.md)
- [A sync does not trace all that its author has written](sync-after-many-rewrites.md)
- [The log has all the paths of a change in parts](the-log-has-all-paths-of-a-change.md)
- [A watch goes on after more notices than one answer holds](watch-goes-on-after-many-notices.md)
- [A watch has a conflict that moves into its scope](watch-has-a-conflict-that-moves-into-its-scope.md)
- [A watch has the files of a change that was voided](watch-has-a-voided-change.md)
- [A watch has each conflict that has opened](watch-has-each-new-conflict.md)
- [A watch has every operation of a busy file](watch-has-every-operation-of-a-busy-file.md)
- [A watch is right about a change that was still landing](watch-is-right-about-landing-changes.md)
- [A watch names a change as its landing did](watch-names-a-change-by-its-id.md)
- [A node that catches up tells of the decisions that it missed](watch-tells-of-a-decision-after-catch-up.md)
- [A watch tells of a dropped equal edit](watch-tells-of-a-dropped-equal-edit.md)
- [A watch tells of a removal that was decided at once](watch-tells-of-a-quick-removal.md)
- [A watch tells of an edit that was displaced and dropped unseen](watch-tells-of-displaced-and-dropped.md)
- [A watch tells of every held edit in a crowded conflict](watch-tells-of-every-held-edit.md)
- [Watchers catch up without bringing the cluster down](watchers-catch-up-cheaply.md)

### The web page

- [A merge against a held delete starts with the file](merge-against-a-delete-starts-with-the-file.md)
- [A merge by hand starts with a chain's unopposed lines](merge-by-hand-starts-with-a-chains-unopposed-lines.md)
- [The page asks again, and takes paths as they are typed](page-asks-again.md)
- [The page in an outage](page-in-an-outage.md)
- [The page says what a decision did](page-says-what-a-decision-did.md)
- [The page's words match the conflict](page-words-match-the-conflict.md)
- [A typed merge stays in the page](typed-merge-stays-in-the-page.md)

### Checks

- [A drop of a waiting file keeps an edit that it had not seen](drop-of-a-waiting-file-keeps-an-unseen-edit.md)
- [The history check allows only its two open cases](history-check-allows-only-two-cases.md)
- [The history check has fewer excuses](history-check-has-fewer-excuses.md)
- [Python's tests end, and may be expected to fail](python-tests-end.md)
- [Random decisions through the command line](random-decisions.md)
- [A review of checks that were changed](review-of-changed-checks.md)
- [The scripts keep clients on their own side of a cut](scripts-keep-clients-on-their-side.md)
- [The scripts share their plumbing](scripts-share-their-plumbing.md)
- [The simulator, once it excused less](simulator-after-narrowing-its-excuses.md)
- [A withdrawn decision is read back after its refusal](withdrawn-decision-is-read-back-after-its-refusal.md)

<!-- End of what it made. -->
