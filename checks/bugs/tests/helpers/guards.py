"""Throw-away repositories, and operations built by hand from docs/formats.md."""

import base64
import glob
import hashlib
import hmac
import socket
import ssl

from blake3 import blake3
from lab import *
from signing import NO_ANSWER, Caller, target


def run(*args, limit=60, **options):
    """Runs ogv, and gives (status, output, errors). The status is None if it ran past the limit."""
    try:
        done = execute(*args, timeout=limit, text=False, **options)
    except subprocess.TimeoutExpired:
        return None, "", f"no end after {limit} s"
    return done.returncode, done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")


class Cluster:
    """`ogv cluster up`, with at most 6 GiB of data for each node."""

    def __init__(self, nodes=1, name="c", options=()):
        self.dir = f"{ROOT}/{name}"
        self.nodes = cluster_up(self.dir, "--nodes", nodes, "--regions", nodes, *options, prefix=self.CAP)
        self.url = os.environ["OGV_URL"] = self.nodes[0]["url"]
        self.ca = glob.glob(f"{self.dir}/**/ca.pem", recursive=True)[0]
        self.admin = Key(self, glob.glob(f"{ROOT}/home/**/key*.json", recursive=True)[0])
        self.repository = self.admin.grant

    CAP = ("prlimit", f"--data={6 << 30}", "--core=0")

    def up(self):
        return run("cluster", "up", self.dir, prefix=self.CAP)

    def down(self):
        run("cluster", "down", self.dir)

    def key(self, name, *options, by=None):
        return Key(self, str(new_key(name, *options, who=by)))

    def living(self):
        """How many nodes answer."""
        return sum(
            Key(self, self.admin.file, node["url"], False).call("openapi.json", limit=5)[0] == 200
            for node in self.nodes
        )

    def last_words(self):
        text = "".join(
            open(log, errors="replace").read() for log in glob.glob(f"{self.dir}/**/*.log", recursive=True)
        )
        lines = text.splitlines()
        found = [
            " ".join(lines[n : n + 2])[:300]
            for n, line in enumerate(lines)
            if any(word in line for word in ("panic", "overflowed", "allocation of"))
        ]
        return found[-1] if found else ""


def raw(text):
    return text.encode() if isinstance(text, str) else text


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def sized(data):
    return varint(len(raw(data))) + raw(data)


def lines_of(text):
    parts = text.split(b"\n")
    return [part + b"\n" for part in parts[:-1]] + [part for part in parts[-1:] if part]


class Writer:
    """Writes an operation twice at once: as it is sent, and as it enters its id. An edit's id is (operation, index)."""

    def __init__(self, format, parents):
        self.format, self.parents, self.named = format, {op: n for n, op in enumerate(parents)}, set()
        self.sent, self.hashed, self.salts, self.seed = bytearray(), bytearray(), 0, b"\x07" * 16

    def bytes(self, data):
        self.sent += data
        self.hashed += data

    def number(self, n):
        self.bytes(varint(n))

    def string(self, text):
        self.bytes(sized(text))

    def each(self, items, write):
        self.number(len(items))
        [write(item) for item in items]

    def maybe(self, item, write):
        self.each([] if item is None else [item], write)

    def parent(self, op):
        self.named.add(op)
        self.string(op)

    def ref(self, edit):
        self.named.add(edit[0])
        self.number(self.parents.get(edit[0], 0))
        self.number(edit[1])

    def span(self, span):
        self.ref(span[0])
        self.number(span[1])
        self.number(span[2])

    def cut(self, cut):
        self.each(cut, lambda at: self.bytes(at[0].to_bytes(8, "little") + varint(at[1])))

    def entry(self, entry):
        self.string(entry[0])
        self.number(entry[1])

    def salted(self, line):
        self.salts += 1
        return blake3(
            line, key=blake3(b"ogv2 sl:" + self.seed).digest(32, seek=32 * self.salts - 32)
        ).digest()

    def text(self, text, whole=False, is_content=True):
        text = raw(text)
        self.sent += sized(text)
        if self.format == 1:
            self.hashed += (
                varint(len(lines_of(text))) + sized(blake3(text).digest()) if is_content else sized(text)
            )
            return
        lines = [text] if whole else lines_of(text)
        listed = b"".join(len(line).to_bytes(4, "little") + self.salted(line) for line in lines)
        self.hashed += (
            varint(len(lines))
            + bytes([not whole and text.endswith(b"\n")])
            + sized(blake3(listed).digest() if lines else bytes(32))
        )

    def piece(self, piece):
        """Text, ("copy", edit, start, count) or ("blob", size, hash, chunks)."""
        if not isinstance(piece, tuple):
            self.number(0)
            self.text(piece)
        elif piece[0] == "copy":
            self.number(1)
            self.span(piece[1:])
        else:
            self.number(2)
            self.number(piece[1])
            self.sent += sized(piece[2])
            self.hashed += sized(piece[2] if self.format == 1 else self.salted(piece[2]))
            self.each(piece[3], self.parent)

    def terms(self, manner=0, after=(), credits=()):
        if self.format >= 2:
            self.number(manner)
            self.each(after, self.ref)
            self.each(
                credits,
                lambda it: (
                    self.number(it[0]),
                    self.span(it[1]),
                    self.string(it[2]),
                    self.maybe(it[3], self.string),
                    self.number(it[4]),
                ),
            )


FILE, EXECUTABLE, LINK = range(3)
PLAIN, WAITS, LOOSE = range(3)
PUBLISH, VOID, WITHDRAW, RENEW = range(4)


def create(path, piece=None, mode=FILE, **terms):
    return lambda w: (w.number(0), w.entry((path, mode)), w.maybe(piece, w.piece), w.terms(**terms))


def content(file, hunks=(), settles=(), keeps=(), **terms):
    """A hunk is (spans of gaps, pieces), and a span is (edit, start, count)."""
    hunk = lambda w: lambda it: (w.each(it[0], w.span), w.each(it[1], w.piece))
    return lambda w: (
        w.number(1),
        w.ref(file),
        w.each(hunks, hunk(w)),
        w.each(settles, w.ref),
        w.each(keeps, w.ref),
        w.terms(**terms),
    )


def name(file, spends=None, entry=None, seen=(), settles=(), keeps=(), **terms):
    change = lambda w: (
        lambda it: (w.ref(it), w.maybe(entry, w.entry), w.each(seen, w.ref), w.format >= 2 and w.number(0))
    )
    return lambda w: (
        w.number(2),
        w.ref(file),
        w.maybe(spends, change(w)),
        w.each(settles, w.ref),
        w.each(keeps, w.ref),
        w.terms(**terms),
    )


def edits(*all, kind=5):
    return lambda w: (w.number(kind), w.each(all, lambda edit: edit(w)))


def staged(*all):
    return edits(*all, kind=6)


def part(*all):
    return edits(*all, kind=10)


def publish(*parts):
    return lambda w: (w.number(7), w.each(sorted(parts), w.parent))


def chunk(data):
    return lambda w: (w.number(4), w.text(data, whole=True))


def step(of, which):
    return lambda w: (w.number(12), w.parent(of), w.number(which))


def revoke(key):
    return lambda w: (w.number(2), w.string(key))


def tag(title, cut, frontier):
    return lambda w: (w.number(3), w.string(title), w.cut(cut), w.string(frontier))


def grant(key, title, kind=1):
    return lambda w: (w.number(1), w.string(key), w.string(title), w.bytes(bytes([kind, 0, 0])))


def claim(*all, first=None, by_node=False, lists=(), moves=(), read=None):
    def write(w):
        w.number(11)
        w.maybe(first, lambda it: (w.number(it[0]), w.parent(it[1])))
        w.number(int(by_node))
        w.each(all, lambda edit: edit(w))
        w.each(lists, lambda it: (w.parent(it[0]), w.number(it[1]), w.number(it[2])))
        w.each(moves, lambda it: (w.string(it[0]), w.string(it[1])))
        w.maybe(read, lambda it: (w.cut(it[0]), w.each(it[1], w.string)))

    return write


def edit_id(text):
    op, index = text.split(".")
    return bytes.fromhex(op), int(index)


class Key(Caller):
    """One key's session with one node, over HTTP."""

    def __init__(self, cluster, file, url=None, greet=True):
        super().__init__(url or cluster.url, cluster.ca, file)
        self.cluster, self.file = cluster, file
        if greet:
            self.grant = bytes.fromhex(self.get("welcome")["you"]["grant"])

    def call(self, what, body=None, limit=40, **query):
        """Gives (status, answer). The status is 0 if nothing answered."""
        try:
            return self.ask(target(what, query), body, limit)
        except NO_ANSWER as cause:
            return 0, repr(cause)

    def get(self, what, **query):
        if what != "welcome" and "at" not in query:
            query["after"] = self.call("latest")[1]["token"]
        status, answer = self.call(what, **query)
        assert status == 200, (what, status, answer)
        return answer

    def sign(self, body, format=2, stamp=None, message="", labels=(), parents=(), rests_on=(), vouched=None):
        body(probe := Writer(format, []))
        w = Writer(format, parents := sorted((probe.named | set(parents)) - {self.grant}))
        w.number(format)
        w.string(self.cluster.repository)
        w.string(self.grant)
        w.maybe(vouched, w.string)
        w.each(parents, w.string)
        format >= 2 and w.cut(rests_on)
        w.number(time.time_ns() // 10**6 if stamp is None else stamp)
        w.text(message, is_content=False)
        w.each(labels, lambda it: (w.text(it[0], True, False), w.text(it[1], True, False)))
        body(w)
        op = blake3(bytes(w.hashed)).digest()
        sent = base64.b64encode(bytes(w.sent) + (w.seed if w.salts else b"")).decode()
        return {"id": op.hex(), "bytes": sent, "signature": self.secret.sign(b"ogv1 op:" + op).hex()}

    def post(self, *operations, **more):
        return self.call(
            "operations", {"operations": operations, **more}, after=self.call("latest")[1]["token"]
        )

    def offer(self, body, **more):
        """Gives the operation's id if it was saved, and otherwise None. The answer is in `last`."""
        self.last = self.post(operation := self.sign(body, **more))
        return bytes.fromhex(operation["id"]) if self.last[0] == 200 else None

    def save(self, body, **more):
        op = self.offer(body, **more)
        assert op, self.last
        return op

    def land(self, **draft):
        """Lands a change that the node drafts. Gives (status, answer)."""
        status, made = self.call(
            "drafts", {"message": "change", **draft}, after=self.call("latest")[1]["token"]
        )
        if status != 200:
            return status, made
        return self.post(*self.signed(made["operations"]), outcome=True)

    def tree(self):
        return {
            str(it["path"]): self.get("raw", file=it["file"])
            for it in self.get("list", path="", recursive="true")["items"]
        }


class Wire:
    """Just enough of the native protocol to send one call at a time. See crates/core/src/api/frame.rs."""

    def __init__(self, key):
        context, log = ssl.create_default_context(cafile=key.cluster.ca), tempfile.mktemp(dir=ROOT)
        context.check_hostname, context.keylog_filename = False, log
        context.set_alpn_protocols(["ogv/0.7"])
        host, port = key.address.split(":")
        self.socket = context.wrap_socket(socket.create_connection((host, int(port)), timeout=30))
        self.key, self.input, self.number = key, self.socket.makefile("rb"), 0
        # Python has no TLS exporter (RFC 8446, 7.5), so it is worked out from this connection's own secret.
        secret = bytes.fromhex(
            next(line for line in open(log) if line.startswith("EXPORTER_SECRET")).split()[2]
        )
        digest = hashlib.sha384 if len(secret) == 48 else hashlib.sha256
        expand = lambda secret, label, size: hmac.digest(
            secret,
            size.to_bytes(2, "big") + sized(b"tls13 " + label) + sized(digest().digest()) + b"\1",
            digest,
        )[:size]
        binding = expand(expand(secret, b"EXPORTER-ogv-binding", len(secret)), b"exporter", 32)
        self.proof = b"\0" + key.secret.sign(b"ogv1 cn:" + binding)
        assert self.call(b"\0")[0] == 0, "the key was not accepted"

    def frame(self, body):
        self.number += 1
        self.socket.sendall((8 + len(body)).to_bytes(4, "little") + self.number.to_bytes(8, "little") + body)
        while True:
            answer = self.input.read(int.from_bytes(self.input.read(4), "little"))
            if not answer:
                raise ConnectionError("the node closed the connection")
            if int.from_bytes(answer[:8], "little") == self.number:
                return answer[8:]

    def call(self, call, token=bytes(9), exact=False):
        """Sends a chain of one encoded `Call`, and gives the encoded `Result<Answers>`."""
        return self.frame(
            sized(bytes.fromhex(self.key.public))
            + self.proof
            + bytes(7)
            + token
            + bytes([exact, 1])
            + call
        )

    def submit(self, operation, receipts=()):
        """`Call::Save`, with a zero for each field of `Saving` after `ops`. Gives the encoded receipt, or None."""
        whole = base64.b64decode(operation["bytes"]) + bytes.fromhex(operation["signature"])
        self.last = self.call(b"\1\1" + sized(whole) + varint(len(receipts)) + b"".join(receipts) + bytes(9))
        _, found, rest = self.last.partition(b"\1\0\2\1\0\0" + sized(bytes.fromhex(operation["id"])))
        return rest[: 8 + next(n for n, byte in enumerate(rest[8:]) if byte < 128) + 1 + 8] if found else None
