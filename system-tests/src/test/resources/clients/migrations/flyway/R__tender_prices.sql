CREATE OR REPLACE VIEW tender_prices AS SELECT t.id, name, price FROM tenders t JOIN carriers c ON c.id = carrier_id;
