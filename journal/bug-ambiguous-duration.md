# `trim --older-than 6M` kept six minutes

An independent, model-run test that followed the manual found it. `trim --older-than 6M` deleted events that were 1 to 170 days old, and exited with 0.

The parser of durations converted its text to lower case, so that `5S` would work. In its library, `m` means minutes and `M` months.

Keeping the case of that one unit would have left `6m` for someone who means months, and would have turned a timeout of `5M` into five months. Every option now refuses both, and names `min` and `months`. The manual had only shown `min`. `trim` also logs its cutoff.

The tests are `a_duration_has_any_letter_case_and_no_ambiguous_unit` and `trim_deletes_nothing_with_a_wrong_layout_or_an_ambiguous_unit`.
