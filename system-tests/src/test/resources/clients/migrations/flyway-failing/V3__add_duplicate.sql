CREATE TABLE lanes (id int PRIMARY KEY);
DELETE FROM tenders;
INSERT INTO carriers (name) VALUES ('north');
