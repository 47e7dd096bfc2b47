# roster-7: a consented revocation spared what the stolen phone had linked meanwhile

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** Under `consent require --above 0`, the phone linked a device while its revocation waited. The consent ended only the phone.

**Cause.** A consent must repeat the proposal's list exactly, and that was made before the link.

**Fix.** From format 8, a revocation that was proposed also ends what has descended from its devices since. The item lists those as `descendants`.
Rejecting the consent as outdated would have needed no format, but a thief could then stay in for ever by linking again.

**Test.** `a_consent_also_ends_what_the_stolen_phone_has_linked_since_the_proposal`, in `attacks/suspension.rs`.

**Cost.** The rule `consents_take_later_descendants`.
