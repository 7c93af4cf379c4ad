# Leads on backups that were ruled out

**A takeover resets the receipt's `after`.** It does not: its receipt follows the one in the database, so `receipts::add` keeps the first version. A second
restore did compare too little, for [another reason](R2-N-delivery-another-clusters-rows-counted.md).
