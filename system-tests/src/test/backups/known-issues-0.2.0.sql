-- Release 0.2.0 ran this script, and its "tidemark backup create" then wrote known-issues-0.2.0.backup.
CREATE TABLE labels (code text CHECK ((regexp_match(code, '^(?:(a)|b)+$'))[1] = 'a'));
INSERT INTO labels VALUES ('ba');
CREATE TABLE payments (amount int);
SET tidemark.request_id = 'payment';
INSERT INTO payments VALUES (25);
RESET tidemark.request_id;
CREATE USER operator PASSWORD 'operator-secret' ADMINISTRATOR;
ALTER USER tidemark PASSWORD NULL;
