"""A release line is tagged. A program takes the tag's token, from the call that makes it or from a list, and reads at that.
Wrong: it gets main's tree. Right: it gets the tag's."""

from desk import *

ada, http = up(), Http()
create(ada, {"f": "main\n"})
ada.tag("v1"), ada.start_branch("line/1+", from_tag="v1")
line = ada.on("line/1+")
line.land(line.read("f").write("line\n"), message="Fix")
tokens = [line.tag("v1.1"), cli("tag", "v1.2", "--branch", "line/1+")["token"]]
tokens += [it["token"] for it in http("tags")[1]["items"] + cli("tag")["tags"] if it["name"] == "v1.1"]
read = lambda at: (http("file", path="f", at=at, after=at)[1]["text"], ada.at(at).read("f").text, execute("cat", "f", "--at", at).stdout)
texts = list(map(read, tokens))
verdict(texts == [("line\n",) * 3] * 4, texts)
