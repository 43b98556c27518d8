# Group directories and the lifetime of outputs

A production had no common directory, and nothing removed old outputs. Neither choice below was measured; both are about what a mistake costs.

## A user and a group of one name

| Option | Verdict |
| --- | --- |
| Every member gets `/outputs/NAME` | The upgrade would open an existing user's private outputs. |
| Operators list groups in the configuration | Safe, but a token's group must work by itself. |
| The first with outputs has the name; a record marks a group's | Chosen. The other is refused, and the record goes with the last file. |

A file counts against its writer's quota. A quota for the group would need a second owner in every upload, reservation and salvage.
The first version asked the catalog whether the directory had files, once for each group of each request. The count of a user's outputs is in memory,
but alone it gave a group the files that an administrator had saved for a user. So the catalog is asked again, for groups without a record.

## Notices

A fixed period of 14 days makes a short lifetime meaningless. Half of the lifetime lets `6m`, meant as months, remove years of results in three minutes.
So a notice lasts as long as its oldest output has existed, up to 14 days, on a timer that only an active broker advances.

The first scan checked each output against the inputs of all jobs. It now checks 250 at once, and only before a removal. The cost is that
an old output in use keeps appearing in notices, and lengthens them for its directory.
