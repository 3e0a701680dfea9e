import ogv
import pytest


@pytest.fixture
def connect(cluster):
    def connect(name, **options):
        return ogv.connect(cluster.url, key=cluster.key(name), **options)

    return connect


@pytest.fixture
def ada(connect):
    return connect("py-ada")


@pytest.fixture
def bob(connect):
    return connect("py-bob")


@pytest.fixture
def here(request):
    """A directory of this test's own."""
    return f"python/{request.node.name}"


@pytest.fixture
def path(here, ada, bob):
    """A file of five lines by Ada, which Bob can see."""
    landed = ada.land(ogv.create(f"{here}/file", "one\ntwo 2\nthree\nfour\nfive\n"), message="Start")
    bob.observe(landed.token)
    return f"{here}/file"
