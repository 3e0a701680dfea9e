# One node's partial view was given as final

Area: Watches and history

**Found by** testers of faults, and the last by reading.

| Symptom | Cause | Fix |
|---|---|---|
| A release line was `not_found` beside a node that was cut off | Its tag was sought at the session's token, which an exact read does not move | It is sought at the read's own cut |
| `not_found` after an incomplete `latest` | The warning did not change the error | Each front end passes its error through `doubting` |
| A list in a partition passed for the whole tree, and HTTP answered 404 | Only errors were doubted, and HTTP has no session | Lists go through `require_whole_tree`. HTTP asks for `latest` only while its node is out of touch with a group, so a calm read pays no round trip. |
| `ls --after`, and a list in a session from before the partition, still passed for the whole tree | Only `latest` set the doubt | A list, and any command with `--after`, asks its node whether that is in touch. That call goes to no other node, and HTTP's lists use it too. |
| A log since a token repeated an edit | It lists an operation's earliest copy, which can be saved last | It leaves out what counts in that token, at the cost of one more look-up for each page |
| Two tags of one name both succeeded | Nodes differ on which is first while a link is down | The node saves, then asks for all that is acknowledged, and fails on a rival. That is one more round trip. |
| A watch could miss a notice | A damaged catalog gave no key for a grant | That is an error, and the mailbox closes |

Our first rule for the log left out whatever the token had stored. That dropped a change whose claim was in the token and whose `Publish` was not, and a bisection named nothing. A change now goes by its landings, all of which its row names.

`not_found` is not changed where the node's answer arrives, though that would be one place for all. Lands in a cut-off region go by it, to tell that a path is free.
The look for a rival tag is in the node, as a tag can also be posted over HTTP, and a look that fails is repeated with the same operation.
At first each repeat looked both before and after. A client whose timeout covered only one look sent a saved tag for ever, which the simulator found. A tag that the view has now skips the first look.

**Test.** `checks/bugs/tests/branches/release-line-is-read-beside-a-node-that-is-cut-off.py`, `copies/clone-in-a-cut-says-to-try-again.py`, `clients/no-interface-calls-a-cut-off-file-missing.py`,
`watches/log-since-repeats-no-edit-that-was-saved-twice.py`, `watches/logs-between-tokens-have-each-change-once.py` and `watches/one-tag-wins-while-one-link-is-down.py`.
