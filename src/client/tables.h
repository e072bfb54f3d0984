#pragma once

#include "client/json.h"
#include "client/reading/open_table.h"

namespace prefixsort {

pb::TableList list_tables(ClusterClient& client);
// For a request to remove or roll back: see leader/tables/table_changes.h.
uint64_t take_ticket(ClusterClient& client, const AskOptions& options = {});
void remove_table(ClusterClient& client, const std::string& name, bool is_dataset,
                  std::optional<uint64_t> if_version = std::nullopt, const pb::Conditions& conditions = {});

struct Part {
  uint64_t number = 0;
  OrdinalSpan slice;
  uint64_t bytes = 0;
};

// The parts of one range, as any copy lists them, or only `holder`'s. Checked against the range's totals.
std::vector<Part> read_parts(OpenTable& table, size_t range, NodeId holder = kNoNode);
// All parts of a table that was opened without bounds.
std::vector<Part> read_parts(OpenTable& table);
// The same in order, in memory that does not grow with their number.
using PartVisitor = std::function<void(const Part&)>;
void visit_parts(OpenTable& table, const PartVisitor& visit);
// Throws kMissing if the table has no such part.
Part find_part(OpenTable& table, uint64_t number);

Json table_json(const pb::TableSummary& summary);
Json tables_json(const pb::TableList& list);
// The table and its parts.
Json parts_json(OpenTable& table);
// The same as one line of text, in pieces.
void write_parts_json(OpenTable& table, const std::function<void(std::string_view)>& write);

}  // namespace prefixsort
