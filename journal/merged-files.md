# A merged file that undoes unseen work

## The problem

Rereading the manual's caveats for wrong results found one that it did not even state. `decide --file` recorded its bytes against the file as it was when the
command ran. Whatever had landed elsewhere in the file since the merge was made was undone, as a clean edit with no conflict. The likeliest file to be given,
a working copy's own after a held land, is always out of date. The MCP server, Python, HTTP and the page all decide against what they showed.

## Options

| Option | Outcome |
|---|---|
| Decide at the working copy's token | `sync` and `status` move that without showing anything, and there may be no working copy. Not built. |
| Refuse every change outside the conflict | A merge often needs one, such as an import. Chosen only for the working copy's own file, whose age is unknown. |
| Refuse to remove, outside the conflict, a line that is newer than it | Chosen for any other file |
| `--at TOKEN` | Added. It is exact, and the refusals point to it. |

## What is left

Without `--at`, a merged file from elsewhere can still bring back lines that were deleted since it was made, as a deletion leaves no line to date. And it settles
a contender that came after its author looked. That one's text is then in history only, under a decision that names it.
