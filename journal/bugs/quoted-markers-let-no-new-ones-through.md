# Quoted conflict markers let no new ones through

Area: Decisions

**Found by** a tester of clients. In a guide that shows what a conflict looks like, a tool's result with fresh markers landed.

**Cause.** A result could have as many markers as both sides together, so those that they shared counted twice.

**Fix.** Those of the base count once, and not at all if a side has removed them, which a tester of the fix found.

**Test.** `checks/bugs/tests/decisions/bot-lands-no-markers-in-a-file-that-quotes-some.py`.
