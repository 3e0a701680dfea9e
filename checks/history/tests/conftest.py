import shutil

import pytest

from ..runs import Plan


@pytest.fixture(scope="session")
def plan(tmp_path_factory):
    """Makes the plan of a small run, in a directory of its own."""

    def make(**options):
        scratch = tmp_path_factory.mktemp("history")
        ogv = shutil.which("ogv")
        assert ogv, "ogv must be on PATH; ./test puts it there"
        return Plan(ogv, scratch, scratch / "record.jsonl", people=1, **options)

    return make
