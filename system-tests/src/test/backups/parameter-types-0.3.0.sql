-- parameter-types-0.3.0.backup is the backup that release 0.3.0 wrote after psql ran this file.
CREATE TABLE scans (dock int);
SET tidemark.request_id = 'scan';
INSERT INTO scans VALUES ($1)\bind 1 \g
DROP TABLE scans;
