// Prints the names of the tables of the cluster whose masters are the first argument.
#include <nyala/client.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  const auto client = nyala::Client::Connect(argument_count > 1 ? arguments[1] : "");
  const auto tables = client.ok() ? client->ListTables() : client.status();
  if (!tables.ok()) {
    std::cerr << tables.status() << '\n';
    return 1;
  }
  for (const nyala::TableDescriptionRef& table : *tables) std::cout << table->name << '\n';
}
