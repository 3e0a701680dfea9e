# Input: a cluster is restored from a backup that was taken before the first held edit, and `cluster upgrade` is run. A later backup of the old cluster is then imported.
# The bug was: that brings the grant of the old cluster's node key, which nothing revokes. `key list` shows two node keys in force, and the old cluster's secret reads the new repository.
# Right: after a restore and an upgrade the old cluster's key never works, as when the later backup is the one restored.
import tomllib

import blake3
from clusterlab import *
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

old = Cluster(*ONE)
old.import_files({"a": "0\n"})
ada, bob = old.client("ada"), old.client("bob")
cli("bundle", "export", "first.bundle", "--url", old.url())
stale = bob.read("a")
ada.land(ada.read("a").write("ada\n"), message="edit")
bob.land(stale.write("bob\n"), message="stale").held or unset("the edit is not held")
cli("bundle", "export", "second.bundle", "--url", old.url())

new = Cluster(*ONE, "--restore", "second.bundle" if CONTROL else "first.bundle", name="new")
cli("cluster", "upgrade", new.dir)
cli("bundle", "import", "second.bundle", "--url", new.url())

secret = bytes.fromhex(tomllib.loads(get(f"{old.dir}/nodes/east-1/secrets.toml"))["secret"])
seed = blake3.blake3(secret, derive_key_context="ogv 2 node key").digest()
public = Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw().hex()
put(
    f"{ROOT}/bob.key",
    json.dumps({**json.loads(get(f"{ROOT}/bob.key")), "public": public, "secret": seed.hex()}),
)
in_force = [
    key
    for key in cli("key", "list", "--url", new.url())["keys"]
    if key["kind"] == "node" and not key["revoked"]
]
status, answer = run("cat", "a", "--url", new.url(), "--key", f"{ROOT}/bob.key")
verdict(
    status != 0 and len(in_force) == 1,
    f"{len(in_force)} node keys are in force; the old cluster's reads: {answer.get('text') or answer['error']['code']!r}",
)
