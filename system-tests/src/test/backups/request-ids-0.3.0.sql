-- Release 0.3.0 ran this script in psql, and its "tidemark backup create" then wrote request-ids-0.3.0.backup.
CREATE TABLE payments (amount int);
SET LOCAL tidemark.request_id = 'order/2' \; INSERT INTO payments VALUES (25) \; UPDATE payments SET amount = amount + 1;
SELECT status FROM tidemark.outcome('order/3');
