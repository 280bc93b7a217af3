mod choice;
mod power_cuts;
