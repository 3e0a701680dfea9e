"""Al's removal of a line, delete, move or change of mode lands. Bob's rival edit is held, alone or with another file. Ada decides.
Right: Al hears `removed` if she keeps Bob's, and not if she keeps his. Nor does he if she keeps both of two that can both stand."""

from desk import *

ada = up()
al, bob = agent(ada, "al"), agent(ada, "bob")
remove, rewrite = (lambda f: f.replace("2\n", "")), (lambda f: f.replace("2", "bob"))
scenes = {
    "removal": (remove, rewrite),
    "delete": (lambda f: f.delete(), rewrite),
    "move": (lambda f: f.move(f.path + ".al"), lambda f: f.move(f.path + ".bob")),
    "mode": (lambda f: f.chmod("executable"), lambda f: f.move(f.path + ".bob")),
    "beside": (remove, lambda f: f.replace("2\n", "2\nbob\n")),
}
wrong = []
for scene, (first, second) in scenes.items():
    for kept, is_wide in [("bob", False), ("bob", True), ("al", False)]:
        path = f"{scene}-{kept}-{is_wide}"
        create(ada, {path: "1\n2\n3\n"})
        al.latest(), bob.latest()
        edits = [second(bob.read(path))] + [ogv.create(f"{path}.more", "more\n")] * is_wide
        his = first(al.read(path))
        signed = in_one_second(lambda: al.sign(his, message="First"), lambda: bob.sign(*edits, message="Second"))
        landed = al.send(signed[0])
        need(bob.send(signed[1]).held, f"nothing is held in {path}")
        since = ada.latest()
        ada.decide(ada.conflicts()[0], **{"keep_all": True} if scene == "beside" else {"keep": kept})
        al.latest()
        updates = al.watch(mine=True, after=since, timeout=0)
        heard = {(it.op, it.happened) for update in updates for it in update.notices}
        if heard != ({(landed.op, "removed")} if kept == "bob" and scene != "beside" else set()):
            wrong.append((path, heard))
verdict(not wrong, wrong)
