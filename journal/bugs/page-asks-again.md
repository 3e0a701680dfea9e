# The page asks again, and takes paths as they are typed

Area: The web page

A tester of the page found that the same search or filter, given again, showed the old results, that the filter `./src` found nothing, and that a line from a large import had "No message".

A form only set the address, and an equal address starts nothing. Now it draws the view again, and History first asks for the latest cut, as Search did. Each of three boxes trimmed slashes in its own way, and they now share one function
that also drops `.`. A large import has its message once, while a line belongs to one of its parts. The drawer now shows the message and labels of the whole, with a link to it.

`test_asking_again_gives_what_is_new` and `test_a_line_of_a_large_change_has_that_changes_message` in `crates/ui/tests/test_ui_views.py` show them. The second test at first had too little text, and passed without the fix, as those parts do carry the message. It takes an import of over 4 MiB, which is sent in batches.

It costs one more call for the first page of History, and one for a part in the drawer. Neither was measured.
