"""A cluster that has imported the first commit of the Git repository `g`."""

from desk import *


def commit_all(files, message):
    for path, text in files.items():
        put(f"g/{path}", text)
    git("g", "add", "-A")
    git("g", "commit", "-qm", message)


def start_from_git(files):
    client = up()
    git(ROOT, "init", "-qb", "main", "g")
    commit_all(files, "Start")
    cli("git", "import", "g")
    client.latest()
    return client
