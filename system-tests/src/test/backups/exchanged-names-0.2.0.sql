-- Release 0.2.0 ran this script, and its "tidemark backup create" then wrote exchanged-names-0.2.0.backup.
CREATE TABLE pairs (id int PRIMARY KEY, a int, b int);
INSERT INTO pairs VALUES (1, 1, 2), (2, 2, 3), (3, 3, 1);
CREATE VIEW ordered_values AS SELECT array_agg(a ORDER BY b) FROM pairs;
CREATE VIEW matches AS SELECT x.id, y.id AS match_id FROM pairs x JOIN pairs y ON x.a = y.b ORDER BY 1;
ALTER TABLE pairs RENAME a TO exchanged;
ALTER TABLE pairs RENAME b TO a;
ALTER TABLE pairs RENAME exchanged TO b;
