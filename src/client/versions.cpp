#include "client/versions.h"

#include "client/tables.h"
#include "protocol/ids.h"
#include "protocol/names.h"

namespace prefixsort {

pb::VersionList list_versions(ClusterClient& client, const std::string& table) {
  check_name("table", table);
  pb::Request request;
  request.set_list_versions(table);
  return client.ask<pb::VersionList>(request);
}

pb::VersionList roll_back(ClusterClient& client, const std::string& table, uint64_t version,
                          bool discard_appended) {
  check_name("table", table);
  pb::Request request;
  request.mutable_rollback()->set_name(table);
  request.mutable_rollback()->set_version(version);
  request.mutable_rollback()->set_discard_appended(discard_appended);
  request.mutable_rollback()->set_request(random_id());
  request.mutable_rollback()->set_ticket(take_ticket(client));
  return client.ask<pb::VersionList>(request);
}

Json versions_json(const pb::VersionList& list) {
  Json versions = Json::array();
  for (const pb::TableSummary& version : list.versions()) {
    versions.push_back(table_json(version));
    versions.back()["current"] = version.version() == list.current();
  }
  return {{"current", list.current()}, {"keep", list.keep()}, {"versions", std::move(versions)}};
}

}  // namespace prefixsort
