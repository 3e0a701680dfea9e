"""A release line starts from a tag that has `src/setup.py`. Main then moves that file to `docs/setup.py`. A key that may write
only `docs` edits `src/setup.py` on the release line, and Ada tags the line.
Wrong: the edit is taken, as main has the file in `docs`, and the release has it in `src`. No merge ever checks a release line.
Right: no tag has a line of that key outside `docs`.
With CONTROL=1 main does not move the file."""

# Known issue: A path-limited key can edit a release line's file outside its paths if main has moved that file into them. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada = c.client("ada")
ada.land(ogv.create("src/setup.py", "setup()\n"), ogv.create("docs/guide", "guide\n"), message="Start")
ada.tag("v1.0"), ada.start_branch("release/1.0", from_tag="v1.0")
CONTROL or ada.land(ada.read("src/setup.py").move("docs/setup.py"), message="It is only an example now")

line = ogv.connect(c.url(), key=new_key("scribe", "--agent", "--write", "docs")).on("release/1.0")
try:
    said = line.land(line.read("src/setup.py").append("scribe()\n"), message="Edit").files[0].fate
except ogv.Error as refusal:
    said = refusal
status, tagged = run("tag", "v1.0.1", "--branch", "release/1.0", who="ada")
text = "" if status else cli("cat", "src/setup.py", "--at", "v1.0.1")["text"]
verdict("scribe" not in text, "the edit:", said, "and v1.0.1 has in src/setup.py", repr(text))
