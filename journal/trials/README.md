# Fixes that are written but not in the product

Each patch is against `71812815`, the commit that added the scripts of the open bugs. None has met the full CI or a tester, so their bugs count as open.
Journal pages and removed marks inside a patch are claims, not results.

| Patch | Aims at | How far it was tested | Still needs |
|---|---|---|---|
