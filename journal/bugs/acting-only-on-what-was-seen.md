# A command acts only on the version that its caller saw

Area: Working copies

Testers found three ways in which ogv took a newer or an older version for the caller's, in silence.

**A tag or a read in a working copy** used the newest tree. In a copy at `v1.0`, `ogv tag v1.0.1` named untested work for good.
Reads in a pinned copy now use its cut, and `tag` in any copy does. Always tagging the copy's cut without a word, as Git does, was weighed: one who has run `ogv undo` and not synced would
then tag the tree before it. So a copy that is behind must say which it means. After a land on top of others' work, no cut has the copy's files. Holding `.ogv/token` at the last sync would
leave the land out, and break scripts that pass it to `--after`. So `tag` compares the cut with the index, and refuses. It cannot if it is run outside the copy.

**`git checkout` in a copy with its own Git repository** put back files from before a sync, and the next land removed a colleague's fix.

| Option | |
|---|---|
| A hint after each sync | Kept, but it prevents nothing. |
| Have `sync` export and reset | It rewrites the user's Git index. And a land leaves Git behind too, with no cut to export. |
| Compare with Git's `HEAD` at each land | It is blind once the user has exported again after the checkout. |
| Refuse any file that goes back, in every copy | It stops each flag that is switched off and on. |
| Refuse it only where Git is at the top, until it is named | **Chosen** |

`.ogv/former` has what each path held under Git's last two heads. A file counts as put back if it is still as that version was wherever the newer one differs, so a later edit elsewhere does not hide it.
An edit of those very lines does. An editor that saves a stale buffer in a copy with no Git is not stopped; `land` names the file.

**An MCP `edit` with no version** was made against another conversation's newer read, and turned `limit = 30` into `limit = 50`. The code assumed that a replacement quotes all that it removes, but it
quotes only part of a line. It is now refused if its text also fits an older read, and it alters a line that differs between the two. Refusing neighbouring lines too, as a conflict would, was not
chosen: it removes nothing unseen, and would stop a single conversation that edits one line after another.

**Tests.** Under `checks/bugs/tests`: `copies/tag-in-a-pinned-copy-names-its-tree.py`, `copies/tag-of-a-copys-token-has-only-its-files.py`, `copies/tag-in-a-copy-is-refused-where-it-is-in-doubt.py`,
`copies/git-checkout-after-a-sync-reverts-nothing-in-silence.py`, `copies/land-refuses-what-git-has-put-back.py` and `clients/stale-mcp-edit-with-no-version-spares-a-newer-line.py`.
