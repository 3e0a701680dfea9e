"""The agent of docs/http.md, which signs once and posts."""

import runpy
from pathlib import Path

import ogv

Repository = runpy.run_path(Path(__file__).parents[4] / "examples/http_agent.py")["Repository"]


def test_it_lands_two_files_whole_or_not_at_all(cluster):
    paths, rival = ["http-example/a", "http-example/b"], ogv.connect(cluster.url)
    rival.land(*(ogv.create(path, "0\n") for path in paths), message="Start")
    agent = Repository(cluster.nodes[2]["url"], cluster.key("scribe"), cluster.directory / "cluster/ca.pem")
    agent.call("latest")

    def land(text, token):
        op = agent.land("Both", change=[{"path": path, "at": token, "text": text} for path in paths])
        files = [agent.call("file", path=path, fates=op) for path in paths]
        return [(file["text"], {each["fate"] for each in file["fates"]}) for file in files]

    assert land("1\n", agent.token) == [("1\n", {"applied"})] * 2
    rival.latest()
    rival.land(rival.read(paths[0]).write("theirs\n"), message="Rival")
    assert land("2\n", agent.token) == [("theirs\n", {"open"}), ("1\n", {"open"})]

    [conflict] = agent.call("sides", path=paths[0])["items"]
    decide = {"conflict": conflict["id"], "keep": conflict["contenders"][-1]["edit"]}
    agent.land("Mine", change=[{"file": conflict["file"], "at": agent.token, "decide": decide}])
    assert [agent.call("file", path=path)["text"] for path in paths] == ["2\n"] * 2
