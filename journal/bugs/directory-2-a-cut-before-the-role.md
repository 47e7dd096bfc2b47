# directory-2: a file that is cut before its last role makes a read-only member a writer

Status: fixed.

**How it shows.**

```sh
printf 'id,name,circle,role\n1,Dan,north,\n2,Eve,north,read-only\n' > staff.csv
circlestore -C ada directory apply staff.csv
head -c -10 staff.csv > cut.csv
circlestore -C ada directory apply cut.csv     # 1 role changed
```

**Cause.** `2,Eve,north,` is a whole row, and an empty role means `member`.

**Fix.** A file that ends where a read-only member's role would be is `DoubtfulDirectory`. Refusing every such ending would refuse whole files, since some spreadsheets write no last line end.
