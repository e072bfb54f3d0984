#pragma once

#include "leader/records.h"

// Removals and rollbacks, and what they mean for the jobs that have not committed.
//
// A client repeats such a request until it is answered, so the latest ones are remembered by a random id.
// Each also has a *ticket*: how many had been carried out before it was first sent. If any of those after it
// are no longer remembered, it may have been among them, and is refused.
//
// A removed table leaves its last number behind, and a new one of that name counts on from it. So no
// version's number ever stands for two tables.
namespace prefixsort {

pb::Ticket give_ticket(const Records& records);
void write_once(Records& records, uint64_t request, uint64_t ticket,
                const std::function<Records::Change()>& make_change);
void remove_once(Records& records, const pb::Remove& request);
void roll_back_once(Records& records, const pb::Rollback& request);

// Throws kConflict unless a new request's conditions hold now, whatever jobs are ahead of it.
void check_on_arrival(const Records& records, const pb::JobSpec& spec);
// Throws kConflict for a merge whose table has been rolled back or removed since that ticket was given.
void check_not_upset_since(const Records& records, uint64_t ticket, const pb::JobSpec& spec);
// Throws unless the table is as the job expects, by `check_expectations` and by its conditions.
void check_table(const Records& records, const pb::JobSpec& spec);
// Throws kConflict if the job was meant for a table that has since been rolled back or removed.
void check_not_upset(const pb::JobRecord& job, const pb::JobSpec& spec);

// That of a job, or of the job that an upload will become.
const std::string& table_of(const pb::JobRecord& record);
// Whether a job will add to its marks.
bool has_open_removal(const Records& records, const std::string& table);
// Whether a job or an upload may yet make or change this table.
bool has_open_job(const Records& records, const std::string& table);

}  // namespace prefixsort
