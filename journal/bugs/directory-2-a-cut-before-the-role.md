# directory-2: a file that is cut before its last role makes a read-only member a writer

Status: open.

**How it shows.**

```sh
printf 'id,name,circle,role\n1,Dan,north,\n2,Eve,north,read-only\n' > staff.csv
circlestore -C ada directory apply staff.csv
head -c -10 staff.csv > cut.csv
circlestore -C ada directory apply cut.csv     # 1 role changed
```

**Cause.** `2,Eve,north,` is a whole row, and an empty role means `member`.

**Towards a fix.** A last line that has no line end and an empty role could be kept from changing an existing role.
