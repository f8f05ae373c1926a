-- Release 0.4.0 ran this script, and its "tidemark backup create" then wrote keyless-tables-0.4.0.backup.
CREATE TABLE viewed50 (id int NOT NULL, version int);
CREATE VIEW versions50 AS SELECT version FROM viewed50;
CREATE TABLE viewed70000 (id int NOT NULL, version int);
CREATE VIEW versions70000 AS SELECT version FROM viewed70000;
