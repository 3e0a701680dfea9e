# Quoted rule works or is reported

Area: Decisions

**Found by** a tester of earlier releases. `"NEWS.md"=all` did nothing, and nothing said so.

**Cause.** The quotes were taken as part of the path.

**Fix.** Such a line is no rule, and the land that saves it says so.

**Test.** `checks/bugs/tests/decisions/quoted-rule-works-or-is-reported.py`.

**Cost.** A path that begins and ends with a quote needs a backslash.
