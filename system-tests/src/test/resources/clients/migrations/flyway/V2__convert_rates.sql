ALTER TABLE carriers ALTER rate TYPE numeric(5, 2) USING rate::numeric;
ALTER TABLE tenders ADD price numeric;
UPDATE tenders SET price = 100 * rate FROM carriers WHERE carriers.id = carrier_id;
ALTER TABLE tenders ALTER price SET NOT NULL;
CREATE INDEX tenders_carrier ON tenders (carrier_id);
