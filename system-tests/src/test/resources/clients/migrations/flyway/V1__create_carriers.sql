CREATE TABLE carriers (id serial PRIMARY KEY, name text NOT NULL UNIQUE, rate text);
INSERT INTO carriers (name, rate) VALUES ('north', '1.5'), ('south', '2');
CREATE SEQUENCE tender_numbers START WITH 100 INCREMENT BY 50;
CREATE TABLE tenders (id bigint PRIMARY KEY DEFAULT nextval('tender_numbers'), carrier_id int NOT NULL REFERENCES carriers);
INSERT INTO tenders (carrier_id) SELECT id FROM carriers ORDER BY id;
