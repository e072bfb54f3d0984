#include "leader/tables/table_changes.h"

#include <algorithm>

#include "base/checksum.h"
#include "job/versions.h"
#include "leader/tables/mark_records.h"
#include "leader/tables/takedowns.h"
#include "protocol/conditions.h"

namespace prefixsort {
namespace {

pb::Removals removals_seen(const Records& records) {
  return records.get<pb::Removals>("removals", 0).value_or(pb::Removals());
}

Records::Change mark_open_jobs(const Records& records, const std::string& table,
                               void (pb::JobRecord::*mark)(bool)) {
  Records::Change change;
  for (const auto& [id, job] : records.jobs()) {
    if (job.state() > pb::JOB_RUNNING || table_of(job) != table) continue;
    if (job.is_append() && job.base_job() == 0) continue;  // it goes on top of whatever it finds
    pb::JobRecord marked = job;
    (marked.*mark)(true);
    change.put_job(marked);
  }
  return change;
}

std::string current_tag(const Records& records, const std::string& table) {
  const pb::Table::Version current = current_version(records.table_or_empty(table));
  if (current.number() == 0) return {};
  return entity_tag(current.number(), current.job(),
                    hash_of_takedowns_since(records, records.job(current.job())));
}

}  // namespace

pb::Ticket give_ticket(const Records& records) {
  const pb::Removals seen = removals_seen(records);
  pb::Ticket ticket;
  ticket.set_number(seen.forgotten() + seen.requests_size());
  return ticket;
}

void write_once(Records& records, uint64_t request, uint64_t ticket,
                const std::function<Records::Change()>& make_change) {
  constexpr int kRequestsKept = 1024;
  pb::Removals seen = removals_seen(records);
  if (std::ranges::count(seen.requests(), request) > 0) return;
  if (ticket < seen.forgotten()) {
    fail(Fault::kTaken,
         "this request was delayed while over {} others changed tables or views, and may already have been "
         "carried out; see `prefixsort ls` before you repeat it",
         kRequestsKept);
  }
  if (seen.requests_size() == kRequestsKept) {
    seen.mutable_requests()->ExtractSubrange(0, 1, nullptr);
    seen.set_forgotten(seen.forgotten() + 1);
  }
  seen.add_requests(request);
  records.write(make_change().put("removals", 0, seen), {});
}

void remove_once(Records& records, const pb::Remove& request) {
  write_once(records, request.request(), request.ticket(), [&] {
    const std::string& name = request.name();
    if (request.dataset()) {
      records.dataset(name);
      return Records::Change().put_dataset(name, 0);
    }
    if (request.has_if_version()) check_version(records.table_or_empty(name), name, request.if_version());
    check_conditions(request.conditions(), current_tag(records, name));
    pb::Table remains;
    remains.set_last_number(records.table(name).last_number());
    remains.set_upset_ticket(give_ticket(records).number() + 1);
    return mark_open_jobs(records, name, &pb::JobRecord::set_table_removed)
        .put_table(name, {})
        .put("removed", checksum(name), remains);
  });
}

void roll_back_once(Records& records, const pb::Rollback& request) {
  write_once(records, request.request(), request.ticket(), [&] {
    const std::string& name = request.name();
    pb::Table table = records.table(name);
    roll_back(table, name, request.version(), request.discard_appended());
    if (current_version(table).number() == current_version(records.table(name)).number())
      return Records::Change();
    table.set_upset_ticket(give_ticket(records).number() + 1);
    return mark_open_jobs(records, name, &pb::JobRecord::set_table_rolled_back).put_table(name, table);
  });
}

void check_on_arrival(const Records& records, const pb::JobSpec& spec) {
  if (spec.has_conditions()) check_conditions(spec.conditions(), current_tag(records, spec.table()));
}

void check_not_upset_since(const Records& records, uint64_t ticket, const pb::JobSpec& spec) {
  if (spec.merge() && ticket < records.table_or_empty(spec.table()).upset_ticket())
    fail(Fault::kConflict, "table {} was rolled back or removed while the merge was being sent; merge again",
         spec.table());
}

void check_table(const Records& records, const pb::JobSpec& spec) {
  if (spec.has_conditions()) recheck_conditions(spec.conditions(), current_tag(records, spec.table()));
  check_expectations(records.table_or_empty(spec.table()), spec);
  if (obeys_marks(spec) && current_inheritance(records, spec.table()).marks().lost()) {
    fail(Fault::kConflict,
         "merges have removed more keys from table {} than it can remember, so this input might bring some "
         "back; add --undo-removals, and name those that must stay away with --remove",
         spec.table());
  }
}

void check_not_upset(const pb::JobRecord& job, const pb::JobSpec& spec) {
  if (job.table_removed() && spec.if_version() != 0) {
    fail(Fault::kConflict, "table {} was removed after the job was submitted, but version {} was expected",
         spec.table(), spec.if_version());
  }
  if (job.table_removed() && spec.merge())
    fail(Fault::kConflict, "table {} was removed after the merge was submitted", spec.table());
  if (job.table_rolled_back() && spec.merge())
    fail(Fault::kConflict, "table {} was rolled back after the merge was submitted; merge again",
         spec.table());
}

const std::string& table_of(const pb::JobRecord& record) {
  return record.has_spec() ? record.spec().table() : record.loading_for();
}

bool has_open_removal(const Records& records, const std::string& table) {
  return std::ranges::any_of(records.jobs(), [&](const auto& entry) {
    return entry.second.state() <= pb::JOB_RUNNING && entry.second.has_new_marks() &&
           table_of(entry.second) == table;
  });
}

bool has_open_job(const Records& records, const std::string& table) {
  return std::ranges::any_of(records.jobs(), [&](const auto& entry) {
    return entry.second.state() <= pb::JOB_RUNNING && table_of(entry.second) == table;
  });
}

}  // namespace prefixsort
