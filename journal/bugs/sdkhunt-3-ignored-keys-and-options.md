# sdkhunt-3: a key or an option was ignored

Status: fixed.

**How it showed.** `create(name, { relays, schema, user, key })` made an unencrypted device in Node, and so did options that were a promise. A browser took an
`ArrayBuffer` or a promise for no key, and used its own. `requireConsent(NaN)` ended the requirement. `sync`, `saved`, `verdict` and `log` ignored
misspelt options. In a SQLAlchemy URL, `autocommit=False` turned autocommit on, so a rollback undid nothing.

**Cause.** The fix of [sdks-18](sdks-18-unknown-options.md) covered only commands and the names of a device's options. JSON has null for `NaN`, and the URL's
`False` was taken as text.

**Fix.** All are `BadArgument` (`sdk/typescript/src/options.ts`). A URL's `true` and `false` may be in any case, and `autocommit` must be one of them.

**Test.** "a key, a number or an option that would be ignored is refused" in `truthful.test.js`, `test_autocommit_must_be_true_or_false` and `UrlTest`.

**Cost.** A browser's device that was made with such a key is encrypted with the browser's own, and opens only with none.

**Attacked.** Only the checks of commands' options and of the URL were read, and not those of keys. Nothing was found.
