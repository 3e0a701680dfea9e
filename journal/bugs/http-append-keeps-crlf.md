# An HTTP append keeps CRLF

Area: Clients

**Found by.** A tester.

**How it showed.** A splice at the end of a CRLF file with no final newline finished the old last line with a bare LF.

**Cause.** The ending is taken from the line before the last, and the node read only the last.

**Fix.** It reads one more line.

**Test.** `clients/http-append-keeps-crlf.py`.

**Cost.** One more line is read.
