CREATE TABLE invoices (vessel text PRIMARY KEY, cents bigint NOT NULL);

-- The id of every record that has been billed. The primary key is what refuses a second bill.
CREATE TABLE billed_records (id text PRIMARY KEY);
