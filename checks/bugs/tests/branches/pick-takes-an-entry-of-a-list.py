"""`CHANGES` is a list, whose entries conflict with nothing. After a release, a feature and then a fix each add a line to it.
Wrong: picking the fix to the release line is refused, as "the two sides change the same lines" of `CHANGES`.
Right: the release line gets the fix and its entry, and not the feature's. `CONTROL=1` gives the feature no entry."""

# Known issue: Picking a fix to a release line is refused when its list entry, such as a changelog line, follows one the release lacks. [broken promise]

from desk import *

create(up(), {".ogvrules": "CHANGES=all\n", "CHANGES": "- First release\n", "net.ini": "timeout = 1\n"})
ada = ogv.connect()
cli("tag", "v1")
cli("branch", "release/1", "--from", "v1")
CONTROL or ada.land(ada.read("CHANGES").append("- Themes\n"), ogv.create("themes.ini", "dark\n"), message="Add themes")
fix = ada.land(ada.read("CHANGES").append("- Wait longer\n"), ada.read("net.ini").replace("1", "9"), message="Wait longer")
said = run("pick", fix.op, "--branch", "release/1")
text = cli("cat", "CHANGES", "--branch", "release/1")["text"]
verdict(text == "- First release\n- Wait longer\n", said, repr(text))
