-- Release 0.2.0 ran this script. Release 0.4.0 then opened its data directory, and wrote rounded-default-0.4.0.backup.
CREATE TABLE tariffs (id int, rate numeric(3, 1) DEFAULT 2.75);
ALTER TABLE tariffs ALTER rate TYPE numeric;
