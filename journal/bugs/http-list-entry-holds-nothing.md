# An entry in a list holds no change that is drafted over HTTP

Area: Clients

The project's own test `test_an_entry_in_a_list_holds_nothing[Http]` failed in a run of CI on a busy machine. Repeated there, it failed in 4 of 60 runs with the released build.

A stale entry in an `.ogvrules` list either loses to the entry that has landed, and a node then keeps it, or outranks that entry and would displace it. In the second case a client makes it again.
A program that has signed a draft cannot, so its whole change was held. Rank goes by whole seconds, so the test met that case only when a second began between the rival and its own entry.
We first suspected the cache of rules, and a claim that was voided for being slow. The failing landings took a tenth of a second, which ruled out the second.

A node that drafts a change now makes its entries again on the list as it stands, before the program signs. An entry that lands between the draft and the post can still hold the change.

`checks/bugs/tests/clients/http-list-entry-holds-nothing.py` waits out the second, and so shows it every time. The fix costs one read of each list in a draft of several edits, which was not measured.
