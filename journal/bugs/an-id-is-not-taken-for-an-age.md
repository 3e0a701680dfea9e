# The start of an id is not taken for an age

Area: Watches and history

Found by a tester who read the code. `--at 418d` gave the tree of 418 days ago.

**Cause.** Ids under six digits were not tried.

**Fix.** An age of four or more characters that starts exactly one id is refused as ambiguous. Shorter ones, such as `30d`, stay ages, since nearly
every repository has such an id.

**Test.** `checks/bugs/tests/watches/short-id-is-no-age.py`.

**Cost.** One call.
