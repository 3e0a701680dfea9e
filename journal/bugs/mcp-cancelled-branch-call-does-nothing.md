# Cancelled and unconfirmed MCP calls are heeded on a branch

Area: Clients

**Found by** testers of clients and of libraries. A cancelled `submit`, `close`, `review` or `switch` took effect. `submit` merged half of the work while an edit was unconfirmed. On a branch, the repeat of a cancelled edit was refused, and so was a second edit of the same lines.

**Cause.** The tools for branches never looked at the call or at the record of what was sent. The code for edits used a watch and the fates of edits, which only main has.

**Fix.** Those tools stop if they are cancelled before anything is sent, and all but `review` are refused while a change is unconfirmed. After a `switch` whose answer was dropped, the next change is refused once. Edits ask for changed files, and count their own operation.

**Test.** `checks/bugs/tests/clients/mcp-cancelled-branch-call-does-nothing.py`, `checks/bugs/tests/clients/mcp-submit-leaves-no-unconfirmed-edit-behind.py`, `checks/bugs/tests/clients/mcp-repeats-a-cancelled-call-on-a-branch.py`, `checks/bugs/tests/clients/mcp-goes-on-editing-on-a-branch.py`.

**A changed scene.** The second script cut the link before the edit. An edit on a branch now reads the branch first, so nothing was sent. It now cuts the link at the request that saves. Its verdict is the same.
