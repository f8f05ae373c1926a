# Some Unicode passwords cannot log in

Found by the independent tester who followed up leads, a model.

- **Symptom.** CREATE USER accepts a password with a zero-width space, but libpq cannot log in with it. A soft hyphen alone gives XX000.
- **Cause.** The SCRAM library, which pgJDBC uses too, removes U+200B and validates the normalized text. libpq maps U+200B to a space and validates before it normalizes.
- **Fix.** The server derives a verifier for each of the two forms, with one salt, and accepts either (`PasswordNormalization`). Following only libpq, as PostgreSQL does, would have locked out pgJDBC, with which these passwords worked.
- **Cost.** A password that an earlier release stored keeps its one verifier until it is set again.
- **Test.** `UnicodePasswordTest`.
