import pytest

from checks.indexes import LISTS, TOP, up_to_date


@pytest.mark.parametrize("name", LISTS)
def test_a_list_agrees_with_the_files_that_it_is_made_from(name):
    assert (TOP / name).read_text() == up_to_date(name), "run `python3 -m checks.indexes`"
