# A short CSV row gave the next column as rain

Found by the independent test of the clients and guards at 7f9a980.

Two inch marks joined two fields, so 7 mm fell instead of 100; a row that omitted a field was padded. A quote now opens
only at the start of a field, and a row that lacks a numeric field that most rows have is refused. Tests: those cases
in test_flood_series.py.
