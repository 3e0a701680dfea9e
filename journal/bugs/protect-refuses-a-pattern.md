# `protect` refuses a pattern

Area: Branches and review

**Found by** a tester. `ogv protect 'src/**'` made a rule that guarded nothing.

**Cause.** A rule takes paths as they are spelt, and they need not exist yet. The only sign was a hint to check the spelling.

**Fix.** A path with `*` or `?` is refused unless the tree has it. Brackets and braces are still taken, as names such as `app/[id]` are common. `--off` still ends an older rule with a pattern.

**Test.** `checks/bugs/tests/branches/protect-refuses-a-pattern.py`.

**Cost.** A name with `*` or `?` can be protected only once it exists.
