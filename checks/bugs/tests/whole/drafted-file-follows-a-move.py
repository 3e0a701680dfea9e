"""Over HTTP, Bob drafts a change that adds `src/new.py` and edits `src/app.py`. Ann moves `src` to `lib`. A second later Bob signs his draft and posts it.
Got: it lands, with no conflict and nothing in `left`. The tree has `src/new.py` alone in the old directory, and the edited file in `lib`.
Right: docs/conflicts.md says that a file added to the old directory by someone who had not seen the move is held. Following the move is right too."""

import sys

from office import *

sys.excepthook = lambda *error: (
    sys.__excepthook__(*error),
    atexit._run_exitfuncs(),
    os._exit(2),
)  # 2: no scene
import hashlib
import http.client
import ssl

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

[node] = up()
ann, bob = Who("ann"), Who("bob")
key = json.load(open(f"{ROOT}/bob.key"))
secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key["secret"]))


def post(target, **body):
    data, (pin, address), now = (
        json.dumps(body).encode(),
        node["url"].removeprefix("https://").split("@"),
        int(time.time() * 1000),
    )
    digest = hashlib.sha256(data).hexdigest()
    signature = secret.sign(
        b"ogv1 rq:" + hashlib.sha256(f"{pin}\nPOST\n{target}\n{digest}\n{now}".encode()).digest()
    )
    trust = ssl.create_default_context(cafile=f"{ROOT}/c/ca.pem")
    trust.check_hostname = False
    link = http.client.HTTPSConnection(address, context=trust, timeout=30)
    link.request(
        "POST", target, data, {"Authorization": f"Ogv {key['public']}.{now}.{digest}.{signature.hex()}"}
    )
    return json.load(link.getresponse())


ann.do(ogv.create("src/app.py", "pass\n"), ogv.create("src/util.py", "pass\n"))
app = bob.read("src/app.py")
draft = post(
    "/v1/drafts",
    message="Add a module",
    create=[{"path": "src/new.py", "text": "pass\n"}],
    change=[{"path": app.path, "at": app.token, "text": "import new\n"}],
)
assert not ann.do(ogv.move_directory("src", "lib")).held
time.sleep(1)
answer = post(
    "/v1/operations",
    outcome=True,
    operations=[
        it | {"signature": secret.sign(b"ogv1 op:" + bytes.fromhex(it["id"])).hex()}
        for it in draft["operations"]
    ],
)
verdict(
    "src/new.py" not in tree() or bool(conflicts()),
    {"held": answer.get("outcome", {}).get("held"), "tree": list(tree())},
)
