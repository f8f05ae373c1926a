-- Release 0.4.0 ran this script, and its "tidemark backup create" then wrote numbered-ids-0.4.0.backup.
CREATE TABLE counters (total int);
INSERT INTO counters VALUES (0);
SET tidemark.request_id = 'order/2';
UPDATE counters SET total = total + 1;
