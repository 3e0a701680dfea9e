# An unconfirmed request does not answer a different one

Area: Clients

Found by a tester of clients. After an interrupted `import`, the next one landed the old files, with a private one that had been deleted since. `tag`
named the old cut, and `undo --author` left later work.

**Cause.** A repeat was known by a hash of the words of the command, and not of what they stood for.

**Fix.** An import has an outbox for its very files, by their paths and times. A tag's request has its cut, and a tag of the present that never
arrived is signed anew if there is more by now. A repeated undo by author or label goes on to what is left. `decide --files` fails if the earlier
decision gave other text. The request of `new_key` has the grant and its limits.

**Test.** `checks/bugs/tests/clients/new-import-is-no-repeat.py` and `checks/bugs/tests/clients/new-tag-is-no-repeat.py` and
`checks/bugs/tests/clients/new-undo-is-no-repeat.py`.

**Cost.** A tag that is signed anew while the first still lies unacknowledged on some node could be saved twice, and is then ambiguous. Otherwise only
repeats cost more: a few calls.
