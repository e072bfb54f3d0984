#pragma once

#include "leader/env.h"
#include "leader/jobs/append_log.h"
#include "leader/memory_budget.h"
#include "leader/nodes/node_registry.h"
#include "leader/records.h"
#include "leader/tables/hidden_lists.h"

namespace prefixsort {

// What the parts of a leader share. Only the leader's thread uses it.
struct LeaderContext {
  LeaderEnv& host;
  Records records;
  std::shared_ptr<Mailbox> mailbox;
  KeptDigests digests{records};
  AppendLog appends{host, records};
  NodeRegistry registry{host, mailbox, records.term().epoch(), &digests};
  const World& world = registry.world();
  NodeCalls& calls = registry.calls();
  Inventories& inventories = registry.inventories();
  FileIndex& files = inventories.index();
  MemoryBudget memory{host, records, world, files};
  std::map<size_t, std::map<NodeId, Traffic>> closing_prices{};  // see jobs/closing.cpp
  HiddenLists hidden{records, memory.limit_bytes() / 8};
};

}  // namespace prefixsort
