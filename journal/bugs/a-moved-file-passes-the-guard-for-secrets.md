# A moved file passes the guard for secrets

Area: Git

**Found by** a tester of guards. `mv .env.example .env`, a token and a push put the token on main for good. A program's move and write did too.

**Cause.** `refuse_secrets` looked only at new files.

**Fix.** It looks at each file that gets a new path, for pushes, Python, Rust, MCP and HTTP. One that keeps its name and its text is passed, as history has all of it.

**Test.** `checks/bugs/tests/git/push-lands-no-secret-that-git-takes-for-a-rename.py`.

**Cost.** To rename a tracked test key needs a `!` rule for its new name.
