"""A launcher copies a working copy's files, and links its `.ogv` to the original's. Ann lands in the original, and Bob in the copy.
Wrong: his old file counts as his edit, and takes her change back. Right: her change stays."""

from desk import *

ada = up()
create(ada, {"limits.toml": "retries = 3\n", "manual.md": "Read me.\n"})
cli("clone", os.environ["OGV_URL"], "hers")
shutil.copytree(ROOT / "hers", ROOT / "his", ignore=shutil.ignore_patterns(".ogv"))
os.symlink(ROOT / "hers/.ogv", ROOT / "his/.ogv")
put("hers/limits.toml", "retries = 5\n"), put("his/manual.md", "Read me first.\n")
cli("land", "-m", "Retry more", cwd=ROOT / "hers")
said = run("land", "-m", "Manual", cwd=ROOT / "his")
verdict(tree(ada)["limits.toml"] == "retries = 5\n", tree(ada), said)
