"""Each interface behind the same few calls, so that one case can be put to all of them.

A change is a dictionary from a path to its new text, to `None` for a delete, or to `MoveTo(path)`. It is made against
the files as they were at the last `read`. A refusal is raised as `Refused`, with its code.
"""

import hashlib
import http.client
import itertools
import json
import re
import ssl
import subprocess
import time
from collections import namedtuple
from dataclasses import asdict
from urllib.parse import quote, urlencode, urlsplit

import ogv
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

MoveTo = namedtuple("MoveTo", "path")
# `left` has the paths where something was left, and `lost` the authors whose lines were removed or dropped.
Result = namedtuple("Result", "op held left lost")
# Each contender is its author, whether it was applied, and the text that it adds. `rewrites` has authors and text.
Conflict = namedtuple("Conflict", "id kind paths contenders rewrites suggested handle")


class Refused(Exception):
    pass


def result(found):
    lost = {each["author"] for each in found["removed"] + found["dropped"]}
    return Result(found.get("op") or None, found["held"], {each["path"] for each in found["left"]}, lost)


def added(side):
    old = side["base"].splitlines()
    return "".join(f"{line}\n" for line in side["text"].splitlines() if line not in old)


def conflict(found, handle):
    """From the fields that the command line, Python and HTTP share."""
    everyone = found["contenders"]
    contenders = [
        (each["author"], each["in_tree"], sorted(filter(None, map(added, each["sides"]))))
        for each in everyone
    ]
    sides = [side for each in everyone for side in each["sides"]]
    rewrites = {(by["author"], side["now"]) for side in sides for by in side["rewritten_by"]}
    return Conflict(
        found["id"][:12], found["kind"], found["paths"], contenders, rewrites, found["suggested"], handle
    )


class CommandLine:
    def __init__(self, cluster, key, scope, directory):
        self.cluster, self.key, self.root = cluster, key, directory / "copy"
        cluster.run("clone", cluster.url, self.root, "--only", scope, key=key)

    def run(self, *args, text=None):
        command, env = ["ogv", "--json", *args], self.cluster.env(self.key)
        done = subprocess.run(
            command, env=env, cwd=self.root, input=text, capture_output=True, text=True, check=False
        )
        answer = json.loads(done.stdout or "{}")
        if done.returncode:
            raise Refused(answer["error"]["code"], answer)
        return answer

    def read(self, *paths):
        self.run("sync")

    def land(self, change, each_file=False, dry_run=False):
        for path, new in change.items():
            (self.root / path).parent.mkdir(parents=True, exist_ok=True)
            if isinstance(new, MoveTo):
                self.run("mv", path, new.path)
            else:
                (self.root / path).unlink() if new is None else (self.root / path).write_bytes(new.encode())
        return result(
            self.run("land", "-m", "Change", *["--each-file"] * each_file, *["--dry-run"] * dry_run)
        )

    def edit_line(self, path, number, old, new):
        return self.land({path: (self.root / path).read_text().replace(old, new)})

    def blame(self, path):
        return [(line["author"], line["text"].rstrip("\n")) for line in self.run("blame", path)["lines"]]

    def conflicts(self, scope):
        listing = self.run("conflicts", scope)
        return [conflict(each, listing["token"]) for each in listing["conflicts"]]

    def conflict(self, id):
        listing = self.run("conflicts", "--id", id)
        return conflict(listing["conflicts"][0], listing["token"])

    def decide(self, seen, keep=None, text=None):
        how = (
            ["--file", "-"]
            if keep is None
            else {"all": ["--all"], "tree": ["--drop"]}.get(keep, ["--keep", keep])
        )
        return result(self.run("decide", seen.id, "--at", seen.handle, *how, text=text))

    def merge_files(self, seen, files):
        for path, text in files.items():
            (self.root / path).write_text(text)
        self.run("decide", seen.id, "--files", ".")

    def undo(self, op=None, author=None, since=None, paths=(), dry_run=False):
        which = ([op] if op else ["--author", author]) + ["--since", since] * bool(since)
        return result(self.run("undo", *which, *paths, *["--dry-run"] * dry_run))

    def opened(self, scope, since):
        return [
            each["id"]
            for each in self.run("watch", scope, "--after", since, "-n", "1", "--timeout", "30")["conflicts"]
        ]

    def start_listening(self):
        self.since = self.run("ls", ".")["token"]

    def news(self):
        update = self.run("watch", "--mine", "--after", self.since, "-n", "1", "--timeout", "30")
        self.since = update["token"]
        return [(each["op"][:12], each["happened"]) for each in update["notices"]]

    def switch(self, name, start=False):
        if start:
            self.run("branch", name, "--new")
        self.run("switch", name)

    def branches(self):
        return [each["name"] for each in self.run("branch")["branches"]]

    def state(self, name):
        return self.run("diff", "--branch", name)["state"]

    def review(self, name, state, approves):
        """It remembers the state by itself."""
        self.run("approve" if approves else "reject", name, "-m", "Read")

    def submit(self, name):
        self.run("submit", name)

    def close(self, name):
        self.run("close", name)

    def pick(self, op):
        self.run("pick", op)


class Python:
    def __init__(self, cluster, key, scope=None, directory=None):
        self.repo, self.files = ogv.connect(cluster.url, key=key), {}

    def call(self, name, *args, **options):
        try:
            self.repo.latest()
            return getattr(self.repo, name)(*args, **options)
        except ogv.Error as error:
            raise Refused(error.code, error.message) from error

    def read(self, *paths):
        self.files |= {file.path: file for file in self.call("read_many", paths)}

    def edit(self, path, new):
        file = self.files.get(path)
        if isinstance(new, MoveTo):
            return file.move(new.path)
        return file.delete() if new is None else file.write(new) if file else ogv.create(path, new)

    def land(self, change, **options):
        return result(
            asdict(
                self.call("land", *itertools.starmap(self.edit, change.items()), message="Change", **options)
            )
        )

    def edit_line(self, path, number, old, new):
        return result(asdict(self.call("land", self.files[path].replace(old, new), message="Change")))

    def blame(self, path):
        return [(line.author, line.text.rstrip("\n")) for line in self.call("blame", path)]

    def conflicts(self, scope):
        return [conflict(asdict(each), each) for each in self.call("conflicts", scope)]

    def conflict(self, id):
        found = self.call("conflict", id)
        return conflict(asdict(found), found)

    def decide(self, seen, keep=None, text=None):
        how = {"content": text} if keep is None else {"keep": keep}
        how = {"all": {"keep_all": True}, "tree": {"drop": True}}.get(keep, how)
        return result(asdict(self.call("decide", seen.handle, **how)))

    def merge_files(self, seen, files):
        self.call("decide", seen.handle, content=files)

    def replace(self, seen, old, new):
        self.call("decide", seen.handle, replace=(old, new))

    def undo(self, op=None, **options):
        return result(asdict(self.call("undo", op, **options)))

    def opened(self, scope, since):
        return [each.id for each in next(self.call("watch", scope, after=since, timeout=30)).conflicts]

    def start_listening(self):
        self.updates = self.call("watch", mine=True, timeout=30)

    def news(self):
        return [(each.op[:12], each.happened) for each in next(self.updates).notices]

    def switch(self, name, start=False):
        if start:
            self.call("start_branch", name)
        self.repo = self.call("on", name)

    def branches(self):
        return [each.name for each in self.call("branches")]

    def state(self, name):
        return self.call("branch", name).state

    def review(self, name, state, approves):
        self.call("approve" if approves else "reject", name, state=state, message="Read")

    def record_test(self, name, passed):
        self.call("record_test", self.call("branch", name), "unit", passed=passed)

    def submit(self, name):
        self.call("submit", name)

    def close(self, name):
        self.call("close_branch", name)

    def pick(self, op):
        self.call("pick", op)


class Http:
    """It signs once and posts, as any program that follows docs/http.md does."""

    branch = "main"

    def __init__(self, cluster, key, scope, directory):
        self.pin, address = urlsplit(cluster.nodes[1]["url"]).netloc.split("@")
        trust = ssl.create_default_context(cafile=cluster.directory / "cluster/ca.pem")
        trust.check_hostname = False
        self.connection, self.key = (
            http.client.HTTPSConnection(address, context=trust),
            json.loads(key.read_text()),
        )
        self.secret, self.tokens = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(self.key["secret"])), {}

    def request(self, name, body=None, /, **query):
        method, data = ("GET", b"") if body is None else ("POST", json.dumps(body).encode())
        target, digest, now = (
            f"/v1/{name}?{urlencode(query if self.branch == 'main' else {'branch': self.branch} | query)}",
            hashlib.sha256(data).hexdigest(),
            time.time_ns() // 10**6,
        )
        signed = hashlib.sha256(f"{self.pin}\n{method}\n{target}\n{digest}\n{now}".encode()).digest()
        header = f"Ogv {self.key['public']}.{now}.{digest}.{self.secret.sign(b'ogv1 rq:' + signed).hex()}"
        self.connection.request(method, target, data, {"Authorization": header})
        answer = json.load(self.connection.getresponse())
        if "error" in answer:
            raise Refused(answer["error"]["code"], answer)
        return answer

    def call(self, name, body=None, /, **query):
        return self.request(name, body, after=self.request("latest")["token"], **query)

    def send(self, draft):
        for operation in draft["operations"]:
            operation["signature"] = self.secret.sign(b"ogv1 op:" + bytes.fromhex(operation["id"])).hex()
        return self.request("operations", {"operations": draft["operations"], "outcome": True})

    def post(self, **wish):
        draft = self.call("drafts", {"message": "Change", **wish})
        if not draft["operations"]:
            return result(draft["foreseen"])
        saved = self.send(draft)
        outcome = self.request("outcome", id=draft["op"], after=saved["token"])
        assert outcome["files"] == saved["outcome"]["files"]
        return result(draft.get("foreseen", outcome) | {"op": draft["op"], "held": outcome["held"]})

    def read(self, *paths):
        self.tokens |= {path: self.call("file", path=path)["token"] for path in paths}

    def land(self, change, **options):
        def how(new):
            return (
                {"move_to": new.path}
                if isinstance(new, MoveTo)
                else {"delete": True}
                if new is None
                else {"text": new}
            )

        known = [
            {"path": path, "at": self.tokens[path], **how(new)}
            for path, new in change.items()
            if path in self.tokens
        ]
        new = [{"path": path, "text": text} for path, text in change.items() if path not in self.tokens]
        return self.post(create=new, change=known, **options)

    def edit_line(self, path, number, old, new):
        splice = {"start": number, "end": number + 1, "text": f"{new}\n"}
        return self.post(change=[{"path": path, "at": self.tokens[path], "splices": [splice]}])

    def blame(self, path):
        file = self.call("file", path=path)
        authors = [run["author"] for run in file["authors"] for _ in range(run["lines"])]
        return list(zip(authors, file["text"].splitlines(), strict=True))

    def conflicts(self, scope):
        return [self.conflict(each["id"]) for each in self.call("conflicts", path=scope)["items"]]

    def conflict(self, id):
        found = self.call("conflict", id=id)
        return conflict(found, found)

    def decide(self, seen, keep=None, text=None):
        how = {"text": text} if keep is None else {"keep": keep}
        how = {"all": {"all": True}, "tree": {"drop": True}}.get(keep, how)
        found = seen.handle
        return self.post(
            change=[{"file": found["file"], "at": found["token"], "decide": {"conflict": found["id"], **how}}]
        )

    def merge_files(self, seen, files):
        self.post(
            change=[{"at": seen.handle["token"], "decide": {"conflict": seen.handle["id"], "files": files}}]
        )

    def replace(self, seen, old, new):
        decide = {"conflict": seen.handle["id"], "old": old, "new": new}
        self.post(change=[{"at": seen.handle["token"], "decide": decide}])

    def undo(self, op=None, dry_run=False, **which):
        return self.post(undo={"op": op, **which}, dry_run=dry_run)

    def opened(self, scope, since):
        return [each["id"] for each in self.call("watch", path=scope, since=since, wait="true")["conflicts"]]

    def start_listening(self):
        self.since = self.request("latest")["token"]

    def news(self):
        update = self.request("watch", since=self.since, mine="true", wait="true")
        self.since = update["token"]
        return [(each["op"][:12], each["happened"]) for each in update["notices"]]

    def act(self, name, /, **act):
        return self.send(self.call("drafts", {"message": "Read", "act": act}, branch=name))

    def switch(self, name, start=False):
        if start:
            self.act(name, start={})
        self.branch = name

    def branches(self):
        return [each["name"] for each in self.call("branches")["items"]]

    def state(self, name):
        return self.call("branch", branch=name)["state"]

    def review(self, name, state, approves):
        self.act(name, review={"state": state, "approves": approves})

    def record_test(self, name, passed):
        self.act(
            name, test={"name": "unit", "at": self.call("branch", branch=name)["token"], "passed": passed}
        )

    def submit(self, name):
        assert self.act(name, submit={})["outcome"]["saved"]

    def close(self, name):
        self.act(name, close={})

    def pick(self, op):
        self.post(pick=op)


class Mcp:
    def __init__(self, cluster, key, scope, directory):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process, self.ids = (
            subprocess.Popen(["ogv", "mcp"], env=cluster.env(key), **pipes),
            itertools.count(),
        )
        host = {"name": "cases", "version": "1"}
        self.request("initialize", protocolVersion="2025-06-18", capabilities={}, clientInfo=host)
        print(
            '{"jsonrpc": "2.0", "method": "notifications/initialized"}', file=self.process.stdin, flush=True
        )

    def request(self, method, **params):
        request = {"jsonrpc": "2.0", "id": next(self.ids), "method": method, "params": params}
        print(json.dumps(request), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())["result"]

    def call(self, tool, **arguments):
        answer = self.request("tools/call", name=tool, arguments=arguments)
        text = answer["content"][0]["text"]
        if answer.get("isError"):
            raise Refused(text.partition(":")[0], text)
        return text

    def save(self, tool, **arguments):
        text = self.call(tool, message="Change", **arguments)
        op = re.match(r"(?:Landed|(?:Held. )?Saved as) (\w+)", text)
        left = "".join(re.findall(r"^Not done as asked: (.*)", text, re.MULTILINE))
        lost = "".join(re.findall(r"^(?:Lines removed|Held lines dropped): (.*)", text, re.MULTILINE))
        held = bool(re.match(r"Held|Not decided|Nothing was saved. It would be held", text))
        return Result(
            op and op[1], held, set(re.findall(r"(\S+/\S+) \(", left)), set(re.findall(r"by (\S+)", lost))
        )

    def read(self, *paths):
        for path in paths:
            self.call("read", path=path)

    def land(self, change, **options):
        def how(new):
            return (
                {"move_to": new.path}
                if isinstance(new, MoveTo)
                else {"delete": True}
                if new is None
                else {"content": new}
            )

        return self.save(
            "land", changes=[{"path": path, **how(new)} for path, new in change.items()], **options
        )

    def edit_line(self, path, number, old, new):
        return self.save("edit", path=path, old=old, new=new)

    def blame(self, path):
        runs = re.findall(r"^\w{12} (\S+) .*\n((?:\d+\t.*\n)+)", self.call("blame", path=path), re.MULTILINE)
        return [(author, line) for author, lines in runs for line in re.findall(r"\t(.*)", lines)]

    def conflicts(self, scope):
        return [
            self.conflict(id)
            for id in re.findall(r"^conflict (\w+)", self.call("conflicts", path=scope), re.MULTILINE)
        ]

    def conflict(self, id):
        def lines(mark, text):
            return "".join(re.findall(rf"^[{mark}](.*\n)", text, re.MULTILINE))

        text = self.call("conflicts", id=id)
        id, paths, kind, state = re.match(r"conflict (\w+) in (.*): (\w+), .* state (\w+)", text).groups()
        blocks = re.findall(r"^\w{12} ([a-z, ]+), by (\S+) .*\n((?:[-+@ ].*\n)*)", text, re.MULTILINE)
        contenders = [
            (
                author,
                standing != "held",
                sorted(filter(None, (lines("+", side) for side in rows.split("@ line")))),
            )
            for standing, author, rows in blocks
        ]
        rewriters = re.findall(r"by (\S+)", "".join(re.findall(r"^rewritten since.*", text, re.MULTILINE)))
        rewrites, suggested = (
            {(author, lines("=", text)) for author in rewriters},
            "all" if 'keep="all"' in text else "keep",
        )
        return Conflict(id, kind, paths.split(", "), contenders, rewrites, suggested, state)

    def decide(self, seen, keep=None, text=None):
        if text is not None:
            version = re.search(r"version (\w+)", self.call("read", path=seen.paths[0]))[1]
        how = {"content": text, "version": version} if keep is None else {"keep": keep}
        return self.save("decide", id=seen.id, state=seen.handle, **how)

    def replace(self, seen, old, new):
        self.save("decide", id=seen.id, state=seen.handle, old=old, new=new)

    def undo(self, op=None, **options):
        return self.save("undo", op=op, **options)

    def start_listening(self):
        self.call("wait")

    def news(self):
        return re.findall(r"^(\w{12}) in .*: (\w+)", self.call("wait", seconds=30), re.MULTILINE)

    def switch(self, name, start=False):
        self.call("switch", name=name, create=start)

    def branches(self):
        return re.findall(r'^(\S+) "', self.call("branch"), re.MULTILINE)

    def state(self, name):
        return re.search(r"state (\w+)", self.call("branch", name=name))[1]

    def review(self, name, state, approves):
        self.call("review", name=name, state=state, approve=approves, message="Read")

    def submit(self, name):
        self.call("submit", name=name, message="Merge")

    def close(self, name):
        self.call("close", name=name, message="Close")

    def pick(self, op):
        self.save("pick", op=op)


class Page(Python):
    """The calls of `ogv ui`. It only reads and decides, so the same key does the rest through Python."""

    def __init__(self, cluster, key, scope, directory):
        super().__init__(cluster, key)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        self.process = subprocess.Popen(["ogv", "ui", "--json"], env=cluster.env(key), **pipes)
        link = urlsplit(json.loads(self.process.stdout.readline())["url"])
        self.connection = http.client.HTTPConnection(link.netloc)
        self.headers = {"Origin": f"http://{link.netloc}", "Content-Type": "application/json"}
        session = self.post("/enter", ticket=link.fragment.removeprefix("ticket="))["session"]
        self.headers["Authorization"] = f"Bearer {session}"

    def post(self, path, /, **body):
        self.connection.request("POST", path, json.dumps(body), self.headers)
        response = self.connection.getresponse()
        answer = json.load(response)
        if response.status != 200:
            raise Refused(answer["code"], answer)
        return answer

    def api(self, name, /, **body):
        self.post("/api/welcome")
        return self.post(f"/api/{name}", **body)

    def blame(self, path):
        window = self.api("file", path=quote(path))["first"]
        return [(window["sources"][str(key)]["who"]["name"], text) for text, key in window["lines"]]

    def conflicts(self, scope):
        files = self.api("conflicts", path=quote(scope))["files"]
        return [self.conflict(each["id"]) for file in files for each in file["conflicts"]]

    def conflict(self, id):
        def stretches(diff, sign):
            groups = itertools.groupby(diff["rows"], lambda row: row[0] == sign)
            return sorted("".join(f"{row[2]}\n" for row in rows) for is_wanted, rows in groups if is_wanted)

        found = self.api("conflict", id=id)
        contenders = [
            (each["who"]["name"], each["in_tree"], stretches(each["diff"], "+"))
            for each in found["contenders"]
        ]
        rewrites = {
            (by["who"]["name"], *stretches(it["diff"], " ")) for it in found["rewrites"] for by in it["by"]
        }
        return Conflict(
            found["id"][:12],
            found["kind"],
            found["paths"],
            contenders,
            rewrites,
            found["suggested"],
            found["seen"],
        )

    def decide(self, seen, keep=None, text=None):
        how = {"text": text} if keep is None else keep if keep in ("all", "tree") else {"edit": keep}
        found = self.api("decide", seen=seen.handle, keep=how, words="", message="")
        lost = {each["who"]["name"] for each in found["removed"] + found["dropped"]}
        return Result(found["op"] if found["saved"] else None, found["held"], set(), lost)

    def switch(self, name, start=False):
        super().switch(name, start)
        self.headers["Branch"] = quote(name)

    def branches(self):
        return [each["name"] for each in self.api("branches")["branches"]]

    def state(self, name):
        return self.api("branch", name=name)["state"]

    def review(self, name, state, approves):
        self.api("review", name=name, state=state, approves=approves, message="Read")

    def submit(self, name):
        self.api("submit", name=name, state=self.state(name))
