-- Release 0.3.0 ran this script, and its "tidemark backup create" then wrote known-issues-0.3.0.backup.
CREATE TABLE payments (amount int);
SET tidemark.request_id = 'payment';
INSERT INTO payments VALUES (25);
RESET tidemark.request_id;
SELECT status FROM tidemark.outcome('payment');
SELECT pg_sleep(1);
SELECT retained_since FROM tidemark.purge_outcomes(now());
