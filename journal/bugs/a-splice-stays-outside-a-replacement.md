# A splice stays outside a replacement

Area: Decisions

**Found by** a tester of these fixes. A function that was spliced in above a replaced line came after its new decorator.

**Cause.** Splices were ordered against the narrowed hunks, and not against the quoted lines.

**Fix.** They are ordered against the quoted lines, and may not overlap those.

**Test.** `checks/bugs/tests/decisions/splice-stays-outside-a-replacement.py`.

**Cost.** A splice of a line that a replace only quotes is now refused.
