"""A client reads a release line at the tag that it starts from, and then at a later cut. Another line has the name of a branch that was open at its tag.
Wrong: the second read gives main, and the other passes over the earlier branch in silence. Right: it gives the line, and the other is refused."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1").as_default()
c.fill({"f": "tagged\n"})
ada = c.client("ada")
ada.start_branch("reused")
ada.on("reused").land(ada.on("reused").read("f").write("earlier\n"), message="Work")
tagged = ada.tag("v1")
ada.close_branch("reused")
for name in ("line", "reused"):
    ada.start_branch(name, from_tag="v1")
line = ada.on("line")
line.land(line.read("f").write("line\n"), message="Fix")
ada.land(ada.read("f").write("main\n"), message="Go on")
ada.tag("v2")


def text(client, *cuts):
    try:
        for cut in cuts:
            client = client.at(cut)
        return client.read("f").text.strip()
    except ogv.Error as error:
        return error.code


later = [text(line, "v1", cut) for cut in ("v1", "v2", ada.token)]
reused = [text(ada.on("reused"), cut) for cut in ("v1", tagged)]
verdict(later == ["tagged", "line", "line"] and reused == ["ambiguous", "earlier"], later, reused)
