"""A and B each move one line to another place, and every block is kept through the web page. As the manual allows,
the line is then there twice, and "the result names each such line that stays or is doubled".
Wrong: the page's result says nothing of it. Right: it does. `CONTROL=1` decides on the command line."""

# Known issue: UNWRITTEN web-page-names-a-line-that-its-decision-leaves-twice [broken promise]

import urllib.request

from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3 moved 4 5 6")
A.put(f, "moved 1 2 3 4 5 6")
B.put(f, "1 2 3 4 5 6 moved")
if CONTROL:
    result = C.run("decide", only_conflict().id, "--all")
else:
    page = spawn(OGV, "--json", "ui", "--key", C.key, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    site, ticket = json.loads(page.stdout.readline())["url"].split("/#ticket=")
    headers = {"Origin": site, "Content-Type": "application/json"}

    def call(name, **body):
        request = urllib.request.Request(f"{site}/{name}", json.dumps(body).encode(), headers)
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))

    headers["Authorization"] = "Bearer " + call("enter", ticket=ticket)["session"]
    seen = call("api/conflict", id=only_conflict().id, skip=0)["seen"]
    result = call("api/decide", seen=seen, keep="all", words="All", message="")
scene(text("f").count("moved") == 2)
verdict("twice" in json.dumps(result), result)
