# Causes of bugs: clients

These are the bugs of the command line, Python, Rust, HTTP and MCP, where the nodes had the right tree.

## The outcome was inferred

To reduction, a kept edit and a dropped one are both just settled. Clients worked out which it was from the decision's lines, and filled in a default when they could not read those.

- [A dropped change is not reported as in the tree](../bugs/a-dropped-change-is-held.md)
- [A dropped new file is not called landed](../bugs/dropped-new-file-is-not-called-landed.md)
- [An outcome that could not be read is not called landed](../bugs/an-unknown-outcome-is-not-landed.md)
- [An edit that a merge left out is not called landed](../bugs/edit-that-a-merge-left-out-is-not-called-landed.md)
- [A left-out line is called merged beside equal neighbours](../bugs/left-out-line-is-called-dropped-beside-equal-neighbours.md)
- [An edit of a file that waits for its path is held](../bugs/an-edit-of-a-file-without-a-path-is-held.md)

## A repeat was not told from a new request

A request was known by its words. So a new one got an old answer, or a repeat applied twice.

- [A repeat is told from a new request with the same words](../bugs/repeated-protect-applies-once.md)
- [An unconfirmed request does not answer a different one](../bugs/an-old-request-does-not-answer-a-new-one.md)
- [A repeat is answered after other calls have confirmed it](../bugs/a-repeat-is-answered-after-other-calls.md)
- [Two equal changes in one millisecond are two](../bugs/equal-changes-have-different-ids.md)
- [MCP tells a new call from the repeat of a cancelled one](../bugs/mcp-tells-a-new-call-from-a-repeat.md)
- [A repeated tag named an old cut](../bugs/repeated-tag-named-an-old-cut.md)

## The server assumed that a model had seen more

MCP shows parts of files to several conversations. Whatever counted as read without having been shown could be overwritten.

- [An MCP decision drops only what was shown](../bugs/mcp-decides-only-what-it-showed.md)
- [An MCP decision drops the unshown end of a long line](../bugs/mcp-decide-drops-no-unshown-end-of-a-long-line.md)
- [MCP keeps a deletion at the edge of a page](../bugs/mcp-keeps-a-deletion-at-a-pages-edge.md)
- [MCP conversations do not erase each other's writes](../bugs/mcp-writes-do-not-erase-each-other.md)
- [An MCP write after a switch removes an unseen line](../bugs/mcp-write-after-a-switch-spares-an-unseen-line.md)
- [An MCP write replaces another file at its path](../bugs/mcp-write-spares-another-file-at-its-path.md)

## One token stood for several reads

A client's token moves on with every read, and did not name the branch. An edit made against it claimed to have seen what it had not.

- [A file's token is not newer than its text](../bugs/a-files-token-is-not-newer-than-its-text.md)
- [A look at one directory shows no move of another](../bugs/unrelated-look-leaves-no-new-file-behind.md)
- [A read at a release tag overwrites lines of main](../bugs/http-read-at-a-release-tag-overwrites-nothing-on-main.md)
- [HTTP's pages at a release line's tag stay on that line](../bugs/http-pages-at-a-release-tag-stay-on-its-line.md)
- [A branch that is read at a tag lands nothing on main](../bugs/branch-read-at-a-tag-lands-nothing-on-main.md)

## An argument was ignored

An empty list, an unknown parameter or a pattern was taken for something else. What cannot be honoured is now refused.

- [An argument that cannot be honoured is refused](../bugs/undo-of-no-paths-takes-back-nothing.md)
- [An undo of no paths takes nothing back by HTTP](../bugs/http-undo-of-no-paths-takes-nothing-back.md)
- [HTTP's log ignores no `file`](../bugs/http-log-of-a-file-id-has-only-that-file.md)
- [A condition with an absolute path guards nothing](../bugs/condition-with-an-absolute-path-is-kept-or-refused.md)

## Text is not always UTF-8 with newlines

Places were found by bytes, and each path that wrote text had its own conversions.

- [An MCP edit splits a character of Shift-JIS](../bugs/mcp-edit-splits-no-character-of-shift-jis.md)
- [MCP took Latin-1 for GBK, and refused an edit after an umlaut](../bugs/mcp-edits-a-word-after-an-umlaut-in-latin-1.md)
- [MCP keeps encodings in decisions and renames](../bugs/mcp-keeps-encodings.md)
- [An HTTP append keeps CRLF](../bugs/http-append-keeps-crlf.md)
- [Renaming a word finds it beside any punctuation](../bugs/a-rename-finds-every-word.md)
- [A search passes over some text in UTF-16](../bugs/search-names-all-text-in-utf-16.md)

These cases are examples. The index has [all of this area](../bugs/README.md#clients).
