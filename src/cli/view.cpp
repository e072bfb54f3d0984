#include <fmt/ranges.h>

#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/views.h"

namespace prefixsort {
namespace {

struct ViewOptions {
  std::string name;
  std::vector<std::string> tables;
  bool json = false;
};

void create(ClusterClient& client, const ViewOptions& options) {
  create_view(client, options.name, options.tables);
}

void list(ClusterClient& client, const ViewOptions& options) {
  Json::array_t views;
  std::vector<std::vector<std::string>> rows = {{"NAME", "TABLES"}};
  for (const pb::ViewList all = list_views(client); const pb::View& view : all.views()) {
    views.push_back(view_json(view));
    rows.push_back({view.name(), fmt::to_string(fmt::join(view.tables(), " "))});
  }
  write_to_output(options.json ? to_text({{"views", views}}) : format_columns("<<", rows));
}

void remove(ClusterClient& client, const ViewOptions& options) { remove_view(client, options.name); }

void define_view(CLI::App& program) {
  auto options = std::make_shared<ViewOptions>();
  CLI::App& view = *program.add_subcommand("view", "Read several tables as one");
  view.require_subcommand(1);
  const auto define = [&](const char* name, auto action, const char* description) -> CLI::App& {
    CLI::App& command = *view.add_subcommand(name, description);
    run_with_client(command, [options, action](ClusterClient& client) { action(client, *options); });
    return command;
  };
  CLI::App& creating = define("create", create, "Give some tables a name by which they are read together");
  define("list", list, "List the views").add_flag("--json", options->json, "Print JSON");
  for (CLI::App* command : {&creating, &define("rm", remove, "Remove a view, but not its tables")})
    command->add_option("name", options->name, "The view")->required()->type_name("NAME");
  creating.add_option("tables", options->tables, "Its tables")->required()->type_name("TABLE");
}

const Command view_command(define_view);

}  // namespace
}  // namespace prefixsort
